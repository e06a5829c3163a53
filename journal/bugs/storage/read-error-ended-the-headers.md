# A read that failed once passed for the end of the log

**Who found it.** A second separate test of the core, with a library that makes one `open` in 150 fail.

**How it showed.** After 15 s of that on two peers of four, both said that their stored headers were damaged, and abstained. The log stood still until `--trust-disk`, though no byte was harmed.
With one flipped bit in a different old header on each peer, all four likewise stopped at height 44 of 191.

**The cause.** The block store finds its tip by counting up to the first header that it cannot read, and did not ask why. A tip below the WAL's floor made the node write down that it may have lost votes, which only a moving log clears.

**The fix.** The store does not open, and the node does not start, if any read has failed meanwhile (`BlockStore::check_reads`). A running peer tries again every second. The count also starts from the WAL's floor, since a gap below that can only be damage.

**Tests.** `store/tests/tip.rs`. The node's own check has no test but the script that found the bug.

**The cost.** A bad sector under one of the newest headers keeps the peer from starting, as one under its journal always did.

**Wrong guess.** The search for [deletions](read-error-erased-a-shard.md) had passed over this read, since a low tip deletes nothing.
