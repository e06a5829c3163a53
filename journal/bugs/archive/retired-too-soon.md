# A revoked peer was switched off while it was still needed

**How it showed.** Neither `revoke` nor `stop` said a word of the archive, and the revoked peer's health check failed, which invites switching it off.

**The cause.** Only the runbook knew that a revoked peer hands on its pieces, and nothing knew that no one copies rows from it.

**The fix.** `revoke` says how many places the peer holds. It refuses if the peer has its broker's only copy of imported rows that the archive cannot rebuild yet. `stop` refuses for a revoked peer while a vault lists it
and has 170 whole places or fewer without it. `--force` goes ahead with either.

**The cost.** `stop` asks the federation whether a running peer is still enrolled, for two seconds at most. A signal, and so systemd, stops the peer as before.

**Tests.** `harborline`: `whoever_revokes_or_stops_a_peer_is_told_that_the_archive_still_needs_it` and `revoking_a_brokers_only_copy_of_imported_rows_takes_a_flag`.

**Tried against it.** Both tests fail with the program from before the fix, which revokes without a word. A revoked peer that was [enrolled again](enrolled-again.md) freed what it had yet to hand on.

## `stop` did not count its seats' pieces

**How it showed.** While the archive had no room, `stop` stopped a revoked peer that had held seats in epochs which only their seats had. The log goes on, so a whole pool could have been retired in that way, and those blocks with it.

**The cause.** `stop` asked only about the peer's posts, and only about what was safe already. A peer that erases its keys did wait for the archive to have its last epoch, and so does the simulation's churn.

**The fix.** `stop` also refuses while the archive lacks a closed epoch whose pool had the peer, whether or not the peer has a part of the archive.

**The cost.** A revoked member cannot be stopped without `--force` in the while that a new epoch takes to be filed. Nor can any revoked peer, if the federation cannot be asked, or an epoch that the archive lacks has lost its roster.

**Test.** `harborline`: `a_revoked_peer_is_not_stopped_while_the_archive_lacks_an_epoch_in_which_it_had_seats` fails with the program from before the fix.

## `stop` did not count the open epoch

**How it showed.** A broker replaced its peer, and `stop` stopped the old one, which had a quarter of the open epoch's seats. If two brokers of four do so, the log stops.
By reading, `stop` could also tell them to delete `secrets.toml`, after which only a recovery would help.

**The cause.** `stop` looked only at epochs before the tip's. Nor did it look at all if the peer had no part of the archive and did not yet know that it was revoked.

**The fix.** One rule: a revoked peer is needed while the archive lacks any epoch whose pool has it, be that closed, open or only drawn. `stop` asks about every running peer, and gives all of its reasons.
A peer erases its keys by the same rule. Before, it waited for every epoch up to its last, so one lost epoch would have kept all later peers from ever erasing theirs.
And the first fix had `stop` tell a peer that was yet to be enrolled that it was revoked, and should delete its keys. It now says so only of one that has seen its enrolment.

**The cost.** A revoked member cannot be stopped without `--force` for up to three epochs, nor in a stalled log, as before a recovery. `stop` takes up to two seconds more for a peer with no part of the archive.

**Tests.** `harborline`: `a_revoked_peer_is_not_stopped_while_it_has_seats_in_the_open_epoch`, `a_peer_that_is_yet_to_be_enrolled_is_stopped_and_not_told_to_delete_its_keys` and
`an_epoch_that_the_archive_lacks_keeps_only_its_own_seats_from_erasing_their_keys`. Each fails with the program from before the fix.

**What it cannot know.** A pool that is not drawn yet may have a revoked peer that no earlier pool has. That peer holds no blocks and is stopped, so `stop` says to keep its keys for two more epochs.

## `stop` took a member's word that a peer was revoked

**How it showed.** A kiosk was stopped as a stall began, while the only member that answered had not seen it join. `stop` called it revoked, and told its operator to delete its keys.

**The cause.** That a member cannot show a key is no proof. It had mattered only to peers with a part of the archive, until `stop` asked about every peer.

**The fix.** `stop` checks that word against the broker's list of peers, at a height after the peer's enrolment, as the erasing of keys does. Only on that proof does it say to delete keys.

**The cost.** Up to five seconds, if a member cannot show the key. A revoked peer that does not know it yet is stopped if no proof comes in that time.

**The test.** `a_peer_is_not_called_revoked_by_stop_on_the_word_of_a_member_that_is_behind`.

## `stop` called a peer revoked that had been enrolled again

**How it showed.** A revoked peer was enrolled again while it was paused, and the only member that answered had stopped in between. `stop` told its operator to delete its keys.

**The cause.** The broker's list was proved, and later than the peer's first enrolment, but was not fresh.

**The fix.** `stop` says that a peer is revoked, and advises deleting keys, only if the list lacks it after a [proof of freshness](../client/stale-reads.md). Without that proof it still refuses for a peer that seems revoked and is needed, and says that the peer may have been revoked.

**The cost.** Stopping a revoked peer takes a block more, or five seconds in a stall. In a stall no one is advised to delete keys.

**The test.** `a_peer_that_was_enrolled_again_is_not_told_to_delete_its_keys_on_the_word_of_a_member_that_is_behind` fails with the program from before the fix.

## A peer that another broker had enrolled erased its keys

**How it showed.** A revoked peer was paused, and another broker enrolled its key. When it went on, `stop` told its operator to delete its keys. If its last seat was long past, it erased them by itself.

**The cause.** The proof was fresh, but only of the first broker's list. The peer's own belief that it was revoked was out of date.

**The fix.** After the proof of freshness, both look at every broker's list, and go ahead only if each lacks the key.

**The cost.** One question for each broker, 16 at a time. If that takes `stop` over five seconds, it says only that the peer may have been revoked, and gives no advice on its keys.

**Tests.** `a_peer_that_another_broker_has_enrolled_does_not_erase_its_keys` and `a_peer_that_another_broker_has_enrolled_is_not_told_to_delete_its_keys` fail with the program from before the fix.

**What it cannot know.** A key may be enrolled again just after its broker's list was read. That peer has new keys, and must apply again.

## One lost roster kept every revoked peer's keys

**How it showed.** The archive lacked some epochs, and no shelf had their rosters. A revoked kiosk, which never had a seat, never erased its keys or stopped.

**The cause.** Only an epoch's roster was taken to show who had no seat in it.

**The fix.** If a closed epoch's roster cannot be had, the peer looks at its own shelf. It stays if that has a roster of the epoch which names it, or a piece of one of its blocks, or if a read fails. Otherwise it has nothing of that epoch to give.
`stop` cannot read a running peer's shelf. So it still says that it cannot tell, and advises leaving the peer until it stops by itself, which it now does.

**A wrong guess** was to find a piece by its block's header. A peer that had lost both the roster and those headers then erased its keys, with pieces that the archive lacked.
It now reads every item in that epoch's files. `a_peer_stays_for_an_epoch_of_which_it_has_a_piece_though_it_has_lost_the_headers_and_the_roster` failed before.

**The cost.** While a revoked peer waits on an epoch whose roster cannot be had, each look reads the files of a thousand blocks or two.

**The test.** `a_revoked_peer_with_no_part_in_an_epoch_whose_roster_is_lost_erases_its_keys` fails with the program from before the fix. `a_peer_stays_for_an_epoch_if_its_shelf_names_it_or_has_a_piece_or_cannot_be_read` has each reason to stay.
