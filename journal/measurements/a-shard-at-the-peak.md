# One shard at 40,000 appointments a second

The `peak_shard` example gives one of 1,024 shards its share: eight appointments in each block, each with a claim, a copy and a record, after five minutes of the same.
Its rows are in memory, so no disk, link or kernel is counted. Times are the best of nine tries on a busy Xeon, in the development profile, and the larger shard's were the noisier.

## Folds, for each appointment

| made-up keys | blocks in a fold | bytes | µs to prove | to check | to take in the runs | to apply them |
| --- | --- | --- | --- | --- | --- | --- |
| 500,000 | 32 | 1,187 | 38 | 8.1 | 2.8 | 35 |
| 500,000 | 64 | 1,011 | 30 | 7.1 | 2.9 | 31 |
| 500,000 | 128 | 830 | 27 | 6.2 | 2.9 | 23 |
| 2,000,000 | 32 | 1,263 | 46 | 14 | 4.3 | 40 |
| 2,000,000 | 64 | 1,074 | 33 | 11 | 4.4 | 45 |
| 2,000,000 | 128 | 872 | 37 | 18 | 5.9 | 73 |

By the table's rule, such a shard is cut every 64 blocks. So 80 seats are sent **81 to 86 KB and spend 0.6 to 0.9 ms** for an appointment, and 20 keepers spend 0.7 to 1 ms. Four times the keys add only 6% to a fold.
Folds are now three times the bytes of a booking's reads. None of these cuts was built, and their gains are arithmetic:

| option | gain for each appointment | why not |
| --- | --- | --- |
| Fold every 128 blocks | 15 KB of folds | Reads pass 32 more runs, which costs 10 KB and time on the booking's path |
| Ask 70 seats, and then only as many more as are lacking | 10 KB with no liars, 3 with a tenth | Most folds would then wait three more rounds |
| Send each folder's hash once, and not in both a run and the witness | about 12 KB | It needs a second encoding of folds. It is the next to try |
| Pass the copies through other members | none | It spreads a carrier's burst, and saves no bytes |

## Reads, in the shard of 500,000

| unfolded runs | that a record is absent: bytes; µs to prove, to check | a deed, plan and page of 24 claims |
| --- | --- | --- |
| 12 | 1,787; 16, 13 | 6,629; 58, 44 |
| 44, the mean | 4,149; 19, 29 | 9,635; 71, 63 |
| 76 | 6,478; 19, 42 | 12,584; 70, 75 |

## Preloading

One host of 100 founded its 200 of 20,000 peers, with 100 million keys, eight keepers a shard and a file of roots. That took 26 core-seconds, 190 MB of memory and 1,043 MB of disk, of which about 165 were genesis files. `harborline roots` took 74 core-seconds.
The peers were not run. By arithmetic, 500 million keys make shards of 58 MB and take a host two core-minutes at most. A host's mean share is 3.5 GB with six keepers a shard, 4.7 with eight, and 11.8 with twenty.
