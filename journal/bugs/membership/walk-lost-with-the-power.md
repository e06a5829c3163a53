# A power cut took a peer's walk from it

**How it showed.** On b6f621c, lifetimes 88 and 136 failed with "waited in vain for a newcomer to serve". Each newcomer had no pin, and most of the founders had gone, so it had to walk
from genesis through the archive. It was never stuck. But each power cut set it back by dozens of epochs, and the cuts kept coming. Twice it got as far as a leap to the tip, and the next cut sent it back to genesis.
No booking was at risk.

**Cause.** The shelf was synced only for a vote, or after 256 KB. A peer that is catching up casts no vote, and an epoch that it walks leaves only a roster and a header.
Worse, a peer that had arrived pruned what lay behind it while its leap was not yet durable, so a cut could leave it neither.

**Fix** (`store/store.rs`). A header that is shelved after a gap is synced at the end of its group of writes, and before anything is pruned.

**Tests.** `store`: `each_epoch_that_a_peer_has_walked_outlives_a_power_cut_though_it_has_cast_no_vote` and `a_power_cut_never_takes_a_leap_once_the_blocks_before_it_are_pruned`. Both fail without the fix.
Both seeds pass on b6f621c with it. As it changes a seed's story, they were also run with the fix switched on only as the newcomer that had failed was enrolled, and passed so too.

**What it costs.** About six syncs for each epoch that a peer walks, or fewer if several share a group. The walk does not wait for them, though a vote just after a leap does. Following the log takes none. This was not measured on a real disk.

**What was tried against it.** A cut between a long leap's write and its sync. The shelf took the leap's new file for a sign of where its tip was: after a leap from 3,000 to 50,000, at 47,103, where there is no header.
By reading, the peer then began again from genesis, and its landings below that height were not synced. The shelf now goes back through its files until one leads to a header.
The test is `a_power_cut_in_the_middle_of_a_long_leap_leaves_a_peer_at_one_end_of_it`.
That leap's file also misled a later start, which synced only the last three ranges. Headers that a killed process had left were then taken for durable, and a second cut took them.
A start now syncs every range that is not pruned, at two syncs each. The test is `what_a_restart_finds_is_durable_though_a_broken_leap_has_left_a_later_file`.

**What is left.** A peer still walks one epoch at a time, and begins again if its disk is emptied. The simulation's shelf hides pruned rosters even once they are fetched again, which the store does not, so it made the second fall look worse than it is.

**Wrong guess.** That the archive had lost an epoch, since a vault had only 61 safe ones by epoch 123. Two vaults share the epochs.
