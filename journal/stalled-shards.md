# A shard whose keepers folded nothing was stuck for hours

**How it showed.** A shard's keepers sent no folds. After 255 blocks with writes it had no room, and it got no other keeper until its next draw, a term of 16,384 blocks later.

**The cause.** The registry never saw the shard table, though the table shows this fault plainly, and on no one's word.

**The fix.** A shard that is full, and has had a cut waiting for 512 blocks, draws a keeper by stake once in 256 blocks. Like any drawn keeper it has tenure, and fills from the archive if its fellows refuse.

**The cost.** A copy of the shard for each such draw, and at most 32 of them beyond its places. A block looks at one shard in 256.

**Test.** `protocol`: `a_shard_whose_keepers_fold_nothing_gets_another_within_a_thousand_blocks`.

**What it does not do.** Keepers that fold and refuse their readers still wait for the term's draw, since the log cannot see that. No one is drawn for imported rows that have no snapshot, since no one could fill.
