# What a held namespace costs

Seats hold no rows, so they cannot see whose row a write would replace. In a held namespace the transaction therefore carries the read proof
that shows each key to be free or the signer's own, and every seat checks it. No other design was built.

The same trace of `bookings` at 5,000/s, on 16 peers that shared 12 cores of an AMD EPYC with the load (`scripts/monday 10000 held`).
These are single runs, from before the change to signature checks in [races](races.md).

| | open | held |
| --- | --- | --- |
| bytes that a peer receives, a commit | 419 | 2,687 |
| a peer's CPU, a commit | 81 µs | 140 µs |
| the load's CPU, a commit | 197 µs | 248 µs |
| p99 at 5,000/s | 0.84 s | 2.9 s |
| highest rate with p99 <= 2 s | 10,000/s | 4,774/s; 5,208/s did not hold |

So holding costs six times the bytes and half of the capacity. That is on a nearly empty store, and proofs lengthen as a shard fills.
On 203412b and an Intel Xeon, at the same rate, it was 3,409 bytes against 411, and 100 µs of a peer against 35. A federation of 300 peers shared the machine
then, and the held run did not keep up, while the open one had a p99 of 0.32 s. So the gap has grown as open bookings became cheaper, and we have not measured the highest rate again.
It is why holding is a choice for each namespace, and not the rule.
