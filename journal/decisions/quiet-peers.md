# Quiet shards and quiet peers

The threshold for a fold has [since been raised](../measurements/fixed-cost.md) for many shards, and clients prefer two keepers. The figures here are from before that.

## The problem

With 1,024 shards and a fold of each every 32 blocks, a block carried 32 folds however few rows they held, and each cost 80 seats a witness and every seat
67 signatures. And a peer outside the pool checked a certificate for every block, though thousands of such peers were asked nothing. Neither cost fell with the load.

## Folds

| option | why not |
| --- | --- |
| A longer period | A busy shard's witness grows with it, and one carrier sends that 80 times in a burst |
| Cut at a turn once there are enough rows or runs, or the oldest is old enough | When load begins, every shard reaches the threshold in the same period, so the worst blocks still carry 32 folds |
| **The threshold halves at every second turn, again at every fourth, and so on** | Chosen. Each shard counts its turns from its own offset, so the cuts stay spread, and the table needs no new state |

Cuts in a block among 1,024 shards, as the table's test counts them. Before, it was 32 in all but the last row.

| rows that each shard gains | cuts a block | blocks between a shard's cuts |
| --- | --- | --- |
| 32 a block | 32 | 32 |
| 8 a block | 16 | 64 |
| 2 a block | 8 | 128 |
| 1 in 2 blocks | 4 | 256 |
| 1 in 100 blocks | 2 | 512 |

We guessed that the cuts would be level from the start. They are not quite: just after load begins, shards that passed over a turn reach the limit of 144 runs
together, and with 2 rows a block the worst block had 18 cuts.

Reads pay for it. These are of 3 keys, in a shard of 2 million, on one core (`cargo run --release --example rows`). With 2 rows a block, a read passed about 24
unfolded runs on average, and now passes about 72.

| unfolded runs | bytes | µs to prove | µs to check | the same for a reader that knows all but 16 runs |
| --- | --- | --- | --- | --- |
| 24 | 4,041 | 59 | 25 | 3,676, 59, 23 |
| 72 | 6,662 | 75 | 51 | 4,094, 62, 27 |
| 144 | 10,645 | 96 | 94 | 4,799, 67, 35 |

## Peers outside the pool

| option | why not |
| --- | --- |
| Feed only six keepers of a shard each block, and have the rest fetch from them | Not built. It would also save receiving the feed, but a keeper that is asked would first need a round trip, perhaps to the liars that the client is turning from |
| Check certificates eight at a time, as before | Each still costs half of a whole check |
| Drop the votes of the headers that were not checked | A member of the next pool, or an archivist, could then not show last epoch's headers |
| **Feed everyone, check only the newest of up to 16 headers, and keep the other votes to check on demand** | Chosen. Seats do nothing new, and any keeper can answer after one check |

A keeper that is asked must check the newest header at once. So clients now prefer the same four keepers of a shard, by a rank that is the same for all
shards. Before, each client had its own order, and enough clients reached every keeper.

300 peers on 4 cores, with crews of one and 64 shards, one run each. About 150 are outside the pool. The load is 20 bookings a second from 8 clients, and the figures are the
scheduler's count of time, as the mean over those peers.

| | blocks a second | ms a block | of which the node | links | keeper | disk |
| --- | --- | --- | --- | --- | --- | --- |
| idle, before | 1.1 | 1.96 | 1.46 | 0.24 | 0.13 | 0.13 |
| idle, after | 1.1 | 1.14 | 0.70 | 0.24 | 0.11 | 0.10 |
| loaded, before | 2.6 | 1.41 | 1.03 | 0.18 | 0.15 | 0.06 |
| loaded, after | 3.0 | 0.58 | 0.29 | 0.17 | 0.09 | 0.03 |

The clients' reads had a p99 of 0.19 to 0.32 s before and 0.15 to 0.33 s after, and were at most 1.7 and 1.3 s stale.

**The budget of 0.3 ms is missed.** Receiving a message takes over half of it before anything is looked at, so only feeding less often can meet it. A check every three seconds
is the other large part, and a longer wait would have the peer's status call the log stuck.

In a profile of 16 members, making feeds was 0.2% of their time, with about one feed a block each. Checking BLS signatures was 49%.
