# A recovery could not be finished

Each of these struck after the peer had retired for good.

## `data` on a disk of its own

**How it showed.** If `data` was a mount point, `accept` said only "Device or resource busy", each time. If it was a relative link, `accept` succeeded, but the peer began with no rows and no old blocks, and had left its disk.
A `data` that was lost after the salvage failed too.

**The cause.** `accept` renamed `data` into the `retired-` folder. A mount point cannot be renamed, and a relative link leads nowhere from there. By reading, a link to another file system failed later, when the rows were renamed back.

**The fix.** Such a `data` stays where it is. Its files move to a `retired-` folder within it, and then the outer `retired-` folder gets a link to that. A missing `data` is taken for an empty one.
The test is `a_peer_whose_data_is_a_link_or_is_lost_after_its_salvage_accepts_two_recoveries_with_all_that_it_has`. A tmpfs and a bind mount were tried by hand, since a test may not mount.

**What that broke at first.** The link was all that said that the files had been moved, and it is on the other disk. So when a peer's folder was restored from between its salvage and `accept`, a second `accept` moved the new federation's files
over the old ones. That peer lost its journal, and its pieces of both logs. Now a file beside the moved ones says that they are all there, and then only the link is made.
`a_folder_that_is_restored_from_before_it_accepted_loses_nothing_that_its_linked_data_has` fails without that.

**What was tried against that.** `accept` was killed at each of its 90 renames, syncs, removals and new folders or links, and a second run always left the same files. It was also given four ages of the folder
beside six states of the disk, with the genesis of either of two recoveries. Two of those 48 did harm, since the disk had no such file. If an earlier release had moved the files, the old ones were written over as before.
If the disk had been replaced since, or cleared of the old blocks, the new federation's journal and blocks were filed as the old one's. So `accept` now also reads whose journal is there. It leaves the new federation's files
where they are, and refuses those of a third. The same test has both cases. A disk that has neither that file nor a journal is still taken for the old federation's.
A later reading looked for a recovery that this refuses wrongly: one cut short amid the move or amid making the new `data`, and one whose journal is missing, damaged or of another version. Each goes on.
Two are now refused after the salvage has been given: a `data` that has gone back to a still earlier federation, and a journal that the disk cannot read. `accept` goes on once that `data`, or that journal, is moved away.

**The cost.** To remove such a `data` removes the peer's pieces of the old blocks too, as the loss of that disk would.

## `dev recover`, cut short

**How it showed.** Once one peer had accepted, both `dev` and a second `dev recover` refused it as a peer of another federation.

**The cause.** Each run drafted anew, under a new random name.

**The fix.** A run that finds a signed draft which some peer has begun to accept finishes that one. It cannot know that no peer has voted there, so it goes by [their marks](../consensus/never-voted.md).
The test is `a_recovery_of_a_test_federation_that_was_cut_short_is_finished_by_a_second_run`.

**Tried against it.** At first any signed draft was finished, whatever the flags. A peer that only the second run dropped lost its folder but kept its seats, and the run said that all was well.
Now a draft that no peer has begun to accept is made anew, and a run that has to keep such a peer fails, and says how to drop it.
The test is `a_second_recovery_of_a_test_federation_never_passes_over_a_peer_that_it_is_told_to_drop`.

## The same salvages made two drafts

**How it showed.** Two brokers' signatures did not add up, and `accept` refused the mixed copies. That happened only where a pool is a sample of the voters.

**The cause.** A draft lists, as holders of the old blocks, the members of each pool whose epoch the archive lacks. It knew only the pools that its own peer could prove.
A peer that had leapt over such an epoch proved one fewer, and one that was an epoch behind could prove one more.

**The fix.** An earlier pool is listed too if the salvages prove, from the last certified block, the header that names it.
Each header gives the root of one that is at most half as far from the one sought, so a salvage now carries those few as well. A liar can add only true pools, and the same for every drafter.

**Tests.** `a_peer_that_leapt_over_an_unarchived_epoch_drafts_the_same_genesis` failed before. `peers_that_leapt_or_are_an_epoch_behind_list_the_holders_of_every_epoch_that_a_salvage_proves` fails if salvages leave out those headers.

**The cost.** A salvage has a few dozen more headers at most. All who draft need the same build.

**Tried against it.** At first the drafter's own word counted for nothing. So if no salvage had those headers, a pool that the drafter knew was listed in no draft, and no loss was named.
No row was at stake, since losses are reckoned from the new first pool alone, but that epoch's old blocks were. Now a draft lists every pool that it did before:
`a_drafter_lists_the_holders_that_it_knows_though_no_salvage_proves_them` failed before that.
A salvage that extends the log and leaves out those headers hides nothing, since its headers lead to the drafter's own: `a_salvage_that_extends_the_log_and_proves_nothing_older_hides_no_holders`.
By reading, only a draft reads a salvage's headers, and it trusts only its own peer's.
The added headers bring no more shares into a salvage, and a pool that a drafter knows was checked against a header that it trusts, so a liar adds no holder by that either.

**Wrong guesses.** To list only the last pool would leave out the holders of the epoch before. To believe any salvage's rosters would let a liar choose who is listed.
We also thought that the proof needed a new format of salvage, but its list of headers can carry it.

Drafts still differed if [no salvage proved a pool](pool-that-no-salvage-proves.md).
