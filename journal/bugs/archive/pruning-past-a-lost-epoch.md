# One lost epoch ended pruning for good

**How it showed.** An epoch was lost before a quorum of places had it. No later epoch then counted as archived, so no shelf was ever pruned again.

**The cause.** Both a vault and the whole archive counted their safe epochs from the first, with no gap, and shelves were pruned below one height.

**The fix.** A vault passes over an epoch that is overdue, once a quorum holds a later one, and takes it up again if a quorum ever holds it. The registry lists the stretches of epochs that are safe.
A shelf drops those, keeps the epoch between them, and mends only what it must keep.

**The cost.** Eight bytes in each vault and in every excerpt, and eight more for each gap, up to 16. With more gaps the shortest stretches stay on the shelves. A vault with a gap counts as having no sound place.

**Tests.** `proofs`: `an_epoch_that_is_lost_does_not_end_pruning`. `protocol`: `the_epochs_after_one_that_is_not_safe_are_dropped_and_not_mended`. `store`: `pruning_after_an_epoch_that_the_archive_lacks_keeps_that_epoch`.
`sim`: `an_epoch_that_the_archive_lacks_stays_with_its_seats_while_later_ones_are_pruned` runs all three together, with restarts, an empty disk and the epoch's return.
At the end of a story, the oracle rebuilds from the archive every epoch that any shelf was told that it may drop.

**A test was changed.** The first of those asked that `archived` rise past the lost epoch. But `status` promises that every epoch up to that one is in the archive, and seats would have dropped an epoch that may only be
waiting for them. It now asks that all forty epochs but the lost one are listed as safe, that `archived` does not pass it, and that it does once the epoch is found.

**A long run of lost epochs still ended it.** A vault looked only at the next 64 epochs, and at the first 64 that it had passed over. Now it also looks at 64 more, from a place that is drawn by the height.
That at most doubles the cost of a look, and changes what the log decides only while a vault has over 64 such epochs. It is part of genesis 9. `a_long_run_of_lost_epochs_does_not_end_pruning` fails without it.
That test is of the registry alone: no story has archivists seek so many lost epochs.

**What was tried against it.** The script passed on 20 other seeds. By reading, the list of safe epochs never forgets its newest stretch, so pruning goes on past any number of gaps.

Against the long run, a registry alone was given six random histories of over 3,000 epochs, with 40 short stretches held and the rest lost. In three of them, a quarter of the places claimed every epoch.
No epoch was listed as safe unless a quorum held it, the list stayed at 16 stretches, and the newest that was held became safe. A block took about 0.2 ms with no epoch lost, and no longer with 10,000,
though a vault's turn still walks every epoch that it has passed over. By reading, the draw rests on the height alone, and a holder is let go for what its heirs hold, not for what is safe.
A wrong guess: the vault seemed stuck beside the liar, but that experiment had silenced the relieved posts, which go on filling.
