# A keeper waited for the same silent fellow for every new shard

Seed 55 of `keepers_rotate_in_the_seeds_up_to_99_too` never had a moment, in a minute, at which every honest peer served all of its shards.
That test draws a keeper every second block, and its liar ignores queries for rows. By reading, a peer that comes just before the liar in a shard's list asks the liar first for each new shard, and waits out the timeout.
One peer's fills took up to 110 blocks, and overlapped. Nothing was stuck. The seed passed before other changes shifted its timing.

A keeper now remembers, across shards, which fellows let a query time out, and begins with another. After any miss it still asks every fellow in turn, so one that was silent only once is not lost to it.
The test is unchanged.
