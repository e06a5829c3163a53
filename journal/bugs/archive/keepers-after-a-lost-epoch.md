# Keepers were let go though the archive lacked an epoch since their snapshot

**How it showed.** An epoch was lost before it was safe, and the registry went on calling every shard with an older snapshot rebuildable. The keepers had the only copy of that epoch's writes,
and would have freed it on the word of a liar that it had filled.

**The cause.** A shard is rebuilt from its snapshot and every block since, and the rule looked only at the snapshot.

**The fix.** Once an epoch is overdue and a later one is safe, a vault can rebuild its shard only from a snapshot that was asked for after that.

**The cost.** After such a loss, spare keepers stay on until their shard's next snapshot.

**Test.** `proofs`: `no_keeper_is_let_go_for_a_snapshot_from_before_an_epoch_that_is_lost`.

**Protocol version 3.** A reading of this journal found that a keeper could still go while an epoch was lost and not yet overdue, or had been lost after it was safe.
Now the log notes when each keeper became spare. It goes only once every epoch from before the snapshot to the last that had closed by then is safe, and 116 places still say that they hold it. Spare keepers stay for as long as that epoch takes to be archived, and then until their shard's next turn.
A rule with no such note, that every closed epoch be safe, would let no one go while the archive runs an epoch behind. The test is `no_keeper_is_let_go_while_the_archive_lacks_an_epoch_that_is_not_overdue`.

**What is left.** A keeper does not wait for the epoch that is still open, whose blocks are with their seats. That was tried. Where an epoch has many terms, spare keepers piled up, and two tests of rotation failed, since liars stayed listed for readers to ask. It needs a list that readers pass over.
Nor does the log look at how far a snapshot's tree is folded. Each of those needs more disks to be lost than the promises allow for.

**What was tried against it,** by reading. The lost epoch may be another vault's, and the rule goes by the whole archive's list. Past 16 gaps that list forgets old stretches and never the newest, which only keeps keepers longer.
