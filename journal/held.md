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
It is why holding is a choice for each namespace, and not the rule.
