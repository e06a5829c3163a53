# An imported row had no history

**Problem.** A key's history is a list of heights, and the blocks at those heights have the values. Genesis has only roots, so the first overwrite erased an imported row.
Reads at earlier heights were refused, and a receipt could not prove an imported plan.

**Options.** These sizes are by arithmetic, not measured.

| | stored for each imported row | to read one |
| --- | --- | --- |
| A permanent bundle in each vault, as block 0 | 4 times its size, since 50 of 200 pieces rebuild it | a search through chunks of 256 KiB, each from 50 pieces. Keepers must also hold the first tree until the bundle is safe |
| A second row under a reserved key | its size, at each of 20 keepers | one more read |
| The row stays in its key's past | 1 byte at each keeper, and its size once it is written over | nothing more than the history's proof |

**Chosen.** The last. An imported leaf is marked, and its first overwrite starts the key's hash chain from the row's digest. Keepers must then keep the row to prove any history
or to hand the shard on, so it is in every snapshot of the archive, and passes through recoveries. The mark is in the leaf, so a fold needs to know no protocol version, and version 1's trees hash as they did.

**What is left.** Rows that 882db9df imported have no mark. A key that is written in over 10,000 blocks forgets its imported row along with its oldest heights.
