# A peer whose headers were damaged voted again in old rounds

## How it showed

A few bytes were spoiled in the file that says where a lone founder's first headers are. It started at height 0, voted "on the word of its journal",
and began the log again, with a confirmed booking gone. Four peers with one flipped bit each fell back from height 153 to 4, and voted to skip rounds that they had certified.

Its sibling was in `recover salvage`. Such a peer gave a salvage that ended at the damage, and said that it knew every vote of its own. So a draft counted its seats
as heard, and could leave out confirmed blocks without naming them as `unseen`.

## The cause

A journal drops the votes from before the tip, since the tip's header shows that their rounds are over. So it is complete only beside that header. But the shelf's tip is at its first gap,
or below a pool that cannot be read, and nothing held the one against the other. The note agreed with the journal, which was sound. In the same epoch, the journal's own certificates often gave the peer away. In an earlier one, nothing did.

## The fix

A journal names its **floor**, the tip at which it was last replaced or became complete. If the shelf cannot be read as far as the floor, the journal counts as [lost](../consensus/old-disks.md):
the peer votes only once the log has moved without it, `status` names it, and its salvage vouches for no round.

The tests are `a_peer_whose_headers_are_damaged_does_not_begin_the_log_again_on_the_word_of_its_journal` and `a_survivor_whose_last_headers_are_damaged_does_not_vouch_for_the_end_of_the_log`.
The first now spoils every header, since [damage below the floor no longer lowers the tip](read-error-ended-the-headers.md).
The simulation fails any peer that doubts a disk that was not tampered with.

## What was tried against it

- **A power cut or a kill, with no damage.** The shelf is synced before a journal is replaced, and a floor that is appended follows the copies of its headers. So neither leaves a floor without its header.
- **A leap that is cut short** did put an honest peer in doubt. It leaves the far epoch's opening header with no roster, and a peer looked only 4,096 heights below that for a header to start from, and then went back to genesis.
  Now it tries the floor before genesis. The test is `a_leap_that_is_cut_short_does_not_take_a_peer_below_the_floor_of_its_journal`.
- **Headers that are lost above the floor** cost no vote, and the journal mostly has copies of them. But a salvage that ended in one epoch vouched for the next, in which its peer had voted, and a draft takes that one for unbegun.
  Such a salvage now vouches for no round. The test is `a_survivor_that_voted_in_an_epoch_past_its_damaged_headers_does_not_vouch_for_the_end_of_the_log`.

## What it costs

One short record, which makes the journal's format version 3. One of version 2 names no floor, and is refused. A stuck log that needs such a peer waits for `--trust-disk`, even if the peer could have fetched the headers again.

## A leap that was cut short hid the last headers

**How it showed.** The floor was not enough. A peer outside the pool does not replace its journal, so its floor can grow old enough to be pruned. After a leap that was cut short it started from genesis and doubted a sound journal,
so a stuck log that needed it waited for `--trust-disk`. Its salvage vouched for no round. With the floor's header there, a salvage still ended at the floor, below headers that the peer had.

**The cause.** The search for a header to start from spent its 4,096 tries on heights that the leap had passed over.

**The fix.** The shelf says which stretches of heights it has files for, and only those are tried, 16,384 at most. That leaves room for a dozen such leaps in a row. The floor is still tried last.

**Tests.** `a_leap_that_is_cut_short_does_not_take_a_peer_below_a_floor_that_has_been_pruned` and `a_salvage_after_leaps_that_were_cut_short_has_the_last_header_and_vouches_for_a_sound_journal` failed before.
Against it: `a_leap_that_is_cut_short_does_not_hide_the_loss_of_the_header_at_the_floor`. They use a real store that was never given the old headers, and no running peer.

**The cost.** A start lists the store's files once more, and on a badly damaged shelf makes four times as many tries. With 20,000 headers that had no roster, all of those took 0.3 s in one debug run, and ended at the floor.

**What was tried against it.** `a_peer_starts_from_the_highest_header_that_it_can_use_whatever_leaps_and_losses_lie_above` has 40 seeded shelves with up to nine leaps and some lost files, and found nothing.
By reading, no vote can be cast twice: a start below the floor is doubted as before, and from the floor up the journal has every vote.

## Turned down

To start from the headers beyond the gap would not help where a roster is lost. To write the floor as a certificate of no seats would have spared a version, but every reader of certificates would have had to know the disguise.
