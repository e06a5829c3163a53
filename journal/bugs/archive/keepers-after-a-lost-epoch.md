# Keepers were let go though the archive lacked an epoch since their snapshot

**How it showed.** An epoch was lost before it was safe, and the registry went on calling every shard with an older snapshot rebuildable. The keepers had the only copy of that epoch's writes,
and would have freed it on the word of a liar that it had filled.

**The cause.** A shard is rebuilt from its snapshot and every block since, and the rule looked only at the snapshot.

**The fix.** Once an epoch is overdue and a later one is safe, a vault can rebuild its shard only from a snapshot that was asked for after that.

**The cost.** After such a loss, spare keepers stay on until their shard's next snapshot.

**Test.** `proofs`: `no_keeper_is_let_go_for_a_snapshot_from_before_an_epoch_that_is_lost`.

**Protocol version 3.** A reading of this journal found that a keeper could still go while an epoch was lost and not yet overdue, or had been lost after it was safe.
The log notes when each keeper was let go, and the keeper holds its shard until every epoch from before the snapshot to that one is safe, and 116 places still say that they hold it.
A rule with no such note, that every closed epoch be safe, would let no one go while the archive runs an epoch behind. The test is `no_keeper_is_let_go_while_the_archive_lacks_an_epoch_that_is_not_overdue`.

**The open epoch.** At first a keeper waited only for closed epochs, which a reading of the known issues listed as a loss. To wait for the open one had been tried by leaving spare keepers listed. They piled up, and two tests of rotation failed, since liars stayed for readers to ask.
So a keeper now loses its place when it would under version 2, and goes on a list of its own, `leaving`. Readers, loads and draws do not see that list. Feeds, folds and other keepers' copies do. If its 255 lines are full, the keeper keeps its place.
The test is `no_keeper_is_let_go_while_the_epoch_in_which_it_became_spare_is_not_in_the_archive`, which failed before. The cost is that a keeper has its disk and its feeds for an epoch or two longer.
A wrong first try added a peer's list to the fields that version 2 had added, which changed that version's bytes. A trial beside release 9647447a showed it, and `extended!` now takes a second list.

**What is left.** Some epoch is always open, so no keeper can wait for all that it has. It waits for every write from when it was a keeper. Later writes rest on its successors and the archive, as they would if it had never been one.
The log does not look at how far a snapshot's tree is folded. That needs more disks to be lost than the promises allow for.

**What was tried against it,** by reading. The lost epoch may be another vault's, and the rule goes by the whole archive's list. Past 16 gaps that list forgets old stretches and never the newest, which only keeps keepers longer.
