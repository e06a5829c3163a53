# A block's fixed cost, and the tail

This follows [large-pools](large-pools.md), on the same set-up: 88 two-core machines in four sites, 3,000 peers, a pool of about 870, crews of five and a tenth of the stake lying.
Each figure is of one run, and only runs 4 to 6 shared their machines. Those differ by more than most of these changes do, so only the large steps can be put down to a change.

## The problem

At 1,000 bookings a second the p99 was 2.0 to 2.6 s and the machines were over half busy. **Our guess** was that pairings and feeds were the cost, and that a peer should skip most of them.
By arithmetic on the profile, that would have bought little:

| not built | points of a machine's CPU that it would save |
| --- | --- |
| Feed the peers that no one asks in bulk | about 2.5 |
| Members off duty check only the certificate before their turn | about 1.5 |
| A cheaper proof for the leader's lot | 0.8 |
| A slow leader resigns its term | about none: each change of leader costs what its slowness did |

The latency came from work that lateness made, and from waits that were long for no reason.

## What we changed

| what showed | cause | change |
| --- | --- | --- |
| Peers outside the pool faulted their memory in again for every block | They gave it back at once, to meet a limit that no longer applies | Removed (a8104ce) |
| A small payload went out as many small shreds, each to every seat | The count of shreds hardly followed the size | Shreds of up to 24 KB, with more to spare when there are few (71e7d46) |
| Keepers asked for headers in every other block | Each block is fed by another seat, so feeds cross. A gap looked like a loss | Feeds wait in any order, and a missed one is asked of a seat (a7dbd0a) |
| Honest leaders proposed 300 ms late | A lost or late delta was asked for again only after a timeout | The next three leaders get three copies, and ask again after a round trip (a7dbd0a) |
| Reads had a p99 of 565 ms at a light load | Clients spread over four keepers a shard, most of them cold | They prefer two (a7dbd0a). Warm, it was then 184 ms |
| Folds' messages grew with the number of shards | The threshold did not | The threshold is in proportion to that number (5b0365f) |
| Rounds were skipped as terms began | A tenth of new leaders lie | Terms of 100 rounds and not 40 (5b0365f). A slow leader now stays longer too |
| The first seconds of an epoch were slow | The archive dialled every member at once, and every undecided transaction was sent again from its client | Few couriers (21caaa0), and the next pool's batchers get a copy (37714f9) |
| Bookings were refused below capacity | The client judged load by latency | [It listens to the batchers](../decisions/limiter.md) |

## Waiting for a slow leader

At 7,000 a second about one round in a hundred was skipped though its leader was honest, and on a slow machine. The same showed in the simulation, as a second skip three rounds after a first.

| option | result |
| --- | --- |
| Wait three times what proposals usually take, and not twice (a7dbd0a) | A silent leader then cost 450 ms and not 330 in a federation that is spread out, which a test forbids |
| Also wait one and a half recent rounds | The same fault, and the second skip stayed |
| **Wait longer only for a leader whose payload has come** (6c9f94d) | Chosen. The second skip went. A liar gains nothing, since it could already propose and withhold its shreds |

## The runs

Each cell is a p50 and a p99, in seconds. Every history passed `check`.

| offered | 1: shreds, feeds | 2: also deltas, folds, terms | 3: also the first new limiter | 4: 0da2995 | 5: 6c9f94d | 6: 3b3d68d |
| --- | --- | --- | --- | --- | --- | --- |
| 1,000, first phase | | 0.75, 1.28 | 0.67, 1.15 | 0.72, 1.34 | 0.71, 1.26 | 0.73, 1.34 |
| 1,000, later | 0.76, 1.41 | 0.61, 0.93 | 0.64, 1.07 | 0.69, 1.31 | 0.67, 1.36 | 0.68, 1.25 |
| 4,000 | 1.10, with refusals | | 0.99, 1.72 | 1.11, 2.6 | | 0.96, 1.87 |
| 5,000 across an epoch's end | | | | | 1.11, 4.8 | |
| 7,000 across an epoch's end | | 1.18, 2.7% refused (no such end) | 1.1 to 1.3, and 6.8, 2.5, 2.3 and 3.6 by quarters | 1.42, 1.1% refused | 1.34, 3.6 (no such end) | 1.29, 7.1; 0.4% refused |
| three times that, it committed | | | 8,872 of 24,000 | | 7,868 of 21,000 | |

dd11f19 had a p99 of 2.0 to 2.6 s at 1,000 a second, and committed 4,834 at the most.

**The cap was too low for a backlog.** In run 5 the first 16 rounds of an epoch held at most 2,450 bookings, which is 1 MiB, and later rounds of 4,500 took no longer. The cap now starts at 2 MiB (3b3d68d).

The builds of runs 1 to 3 were work in progress, and are not commits on this branch.

## What is left

- **An epoch's first 20 s.** All nine terms are new, so the tenth that lie, and the slow, lead again. In run 6 four of the first 35 rounds were skipped, at 1.2 to 2.3 s each, and the rest took about 550 ms where 350 was usual.
  At 7,000 a second, of the 8,000 to 9,000 that these machines can commit, that backlog took 30 s to clear, and all the refusals came then. Before the edge the worst second in each ten had a p99 of 2.1 to 3.5 s.
  We would next carry leaders over from one pool to the next.
- **Slow batchers.** In run 4 the slow bookings of one machine mostly came a second's worth at a time. A client forgave any batcher that at last showed a receipt, even for a booking that another had got in.
  Simulated seed 1880 then failed for that very reason, and the rule is [mended](../testing/simulation.md). That came after run 6, so we do not know what it is worth here.
- **Overload is not held short.** In run 5, a booking that was let in waited 4.9 s at the median and 31 s at the p99, 1,630 ended as unknown, and refusals went on for 10 s after the load fell. Goodput and bytes held.
  Our guess is the surge that gets in before a third of 80 batchers have said busy, of which a large broker's part then drains only at its fair share.
- **Folds grow as shards fill**, from 15 MB/s at first to 140 at 7,000 a second, and to 250 or more just after.
- **Cold links.** Reads have a p99 of about 450 ms in the first minutes and 200 later, and only run 2's warm phase met 1 s.
