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

**What it does not do.** It does not wait for the open epoch. A peer that is stopped in that counts among its 66 faulty seats, like any other that is down.
