# A new member's cost, a seat's cold caches, and a member's memory

Among 20,000 peers at 12,000 appointments a second, nearly all 400 members are new in each epoch. While they fetched the state, indexing the snapshot took 12.5% of the sampled stacks of peers that were otherwise only gateways, and writing it to the WAL took 8.3%.
A seat took twice as long for each transaction as in `budgets`, and members held 400 to 520 MB. **No change here was timed on real peers.** All figures are from one Xeon VM that was heavily loaded.

## A new member

The window is 64 blocks of 3,200 appointments, 17 MB encoded. The floor for its pages is to read 8 MB and write 10, which is 2,400 page faults and a few ms.
The versions ran alternately, each in a new process, and wrote the same bytes. Figures are ms of the thread's CPU time.

| | before | after | page faults |
| --- | --- | --- | --- |
| indexing pages, 20,000 facilities | 64.5 / 56.7 / 63.2 | 28.0 / 27.5 / 29.0 | 5,200 to 2,400 |
| indexing pages, 1,000 facilities | 95.2 / 95.4 / 93.9 | 51.9 / 52.4 / 56.3 | 4,400 to 2,000 |
| encoding for the WAL | 27.3 / 25.6 / 26.8 | 16.4 / 14.9 / 14.4 | 9,450 to 4,300 |
| decoding | 36.5 / 33.8 / 32.2 | 38.3 / 34.1 / 34.1 | 3,600 to 6,150, as the steps above now free no memory for it |

`Pages::of` writes each bucket once, where 64 calls of `advance` each copied it. The WAL sizes a record's buffer before it encodes. Every member gains by that, since each writes a snapshot every 128 blocks.
Decoding marks straight into their packed type (cae679bb) saved a copy, but took 44 to 46 ms, so we took it out.

With 18,000 keys, all of `Snapshot::verify` took 133 / 134 / 181 ms of wall time before and 126 / 129 / 154 after, which is within the noise.
In a profile afterwards, the registry's index is 41% of that, the pages 29% and the marks' index 21%. It all still runs on the node's thread, since a job would change when a member has its state.

## A seat

`budgets 3200 1024 3 16 1 6` signs with 18,000 keys and empties the caches before each step. Two changes were measured only together:

- A broker's row and an owner's account each lie under twelve levels of a tree. Seats now walk those for 128 transactions a level at a time, so that the misses overlap.
- Each weight was worked out twice, and weights were 8% of checking a payload.

Decoding and deciding took 16.6 / 16.7 / 18.9 µs an appointment before and 12.6 / 14.1 / 16.8 after. The six runs were side by side, and their unchanged signature checks varied from 2.4 to 4.0 µs, so **the gain is not established**.

What is left: `Body::runs` is 35% of deciding, and a third of that spells the claims' rows. Decoding claims is 15% of checking, since their lists and labels each take an allocation.

## Memory

A throwaway wrapper round the allocator noted a stack for every 128 KB. These are the means of 20 members among 100 peers with crews of one and 1,024 shards, offered 2,000 appointments a second for 40 s. It is one run, stopped before its history was checked.

| | MB | grows with |
| --- | --- | --- |
| 72 heights of the shard table | 10.6 | shards |
| rows of the runs that keepers may fetch | 8.2 | load |
| those runs' fixed parts | 6.1 | shards |
| its keeper's entries and their proofs | 11.0 | shards kept, which are far more than among 20,000 peers |
| the window | 4.2 | load |
| pieces | 2.5 | load |
| outcomes | 1.8 | load |
| all that was live | about 65 | |
| resident, less the program | about 115 | |

A run's fixed part had room for an index that a seat never builds. That is now boxed, which by arithmetic saves about 170 of 250 bytes a run, or up to 5 MB. The WAL's exact buffer touches 20 MB less for each snapshot at 3,200 a block.

**The limit of 600 MB is still missed in an overload.** The largest part here is what the allocator holds beyond live data, over two fifths. This run does not explain the 250 MB of a member among 20,000 peers at the same rate, which has a larger registry and many more links.

## What was tried against it

A second reader found no fault, by reading alone. What is left of a take is that take less all later ones, however those are grouped, so an index that is built by halves has the same events.
Marks and WAL entries keep their bytes. No list can be made or decoded beyond its bound, so the encoder's assertion is out of a peer's reach. Admitting a batch keeps its order and count, so weights stay with their transactions.
