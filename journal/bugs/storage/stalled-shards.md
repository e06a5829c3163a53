# A shard whose keepers folded nothing was stuck for hours

**How it showed.** A shard's keepers sent no folds. After 255 blocks with writes it had no room, and it got no other keeper until its next draw, a term of 16,384 blocks later.

**The cause.** The registry never saw the shard table, though the table shows this fault plainly, and on no one's word.

**The fix.** A shard that is full, and has had a cut waiting for 512 blocks, draws a keeper by stake once in 256 blocks. Like any drawn keeper it has tenure, and fills from the archive if its fellows refuse.

**The cost.** A copy of the shard for each such draw, and at most 32 of them beyond its places. A block looks at one shard in 256.

**Test.** `protocol`: `a_shard_whose_keepers_fold_nothing_gets_another_within_a_thousand_blocks`.

**What it does not do.** Keepers that fold and refuse their readers still wait for the term's draw, since the log cannot see that. No one is drawn for imported rows that have no snapshot, since no one could fill.
Neither breaks [the promise](../../../docs/promises.md), which allows a term or more, and asks that imported rows have a safe snapshot. Readers get an error meanwhile, and never a wrong answer.
`a_shard_whose_keepers_all_fold_but_lie_to_readers_gets_new_ones` shows that the term's draw comes.

**What was tried against it.** On the ledger alone, for 12,000 blocks in which no one folded or filled: one shard with a write in every block, one with a write in every fortieth, and four shards that stalled together.
Each drew a keeper within a thousand blocks, and none passed 32 beyond its places. By reading, keepers escape the draw only by folding each cut within 512 blocks, or before the shard is full, so that it goes on taking writes.
