# Keepers were let go though the archive lacked an epoch since their snapshot

**How it showed.** An epoch was lost before it was safe, and the registry went on calling every shard with an older snapshot rebuildable. The keepers had the only copy of that epoch's writes,
and would have freed it on the word of a liar that it had filled.

**The cause.** A shard is rebuilt from its snapshot and every block since, and the rule looked only at the snapshot.

**The fix.** Once an epoch is overdue and a later one is safe, a vault can rebuild its shard only from a snapshot that was asked for after that.

**The cost.** After such a loss, spare keepers stay on until their shard's next snapshot.

**Test.** `proofs`: `no_keeper_is_let_go_for_a_snapshot_from_before_an_epoch_that_is_lost`.

**What is left.** Until an epoch is overdue, the log cannot tell it from one that is on its way. Nor does it look for a safe epoch that has been lost since, or at how far a snapshot's tree is folded.
Each of those needs more disks to be lost than the promises allow for.

**What was tried against it,** by reading. The lost epoch may be another vault's, and the rule goes by the whole archive's list. Past 16 gaps that list forgets old stretches and never the newest, which only keeps keepers longer.
