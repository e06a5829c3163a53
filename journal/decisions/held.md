# What a held namespace costs

Seats hold no rows, so they cannot see whose row a write would replace. In a held namespace the transaction therefore carries the read proof
that shows each key to be free or the signer's own, and every seat checks it.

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

## Shorter proofs

The aim was 90% of the open rate at 1.2 times the bytes. **It is missed: held bookings reach 64% of the rate, at 3.1 times the bytes.**

A proof is the shard's entry in the table, every unfolded run, and a path in the tree. `proofs/examples/holders.rs` measures those for
1,024 shards with 20 blocks unfolded, where each booking has a folder of its own and all read at one height. An open booking is about 115 bytes in a payload.

| keys | bookings a block | whole | one shared proof | without runs | tree path alone | shared tree paths alone |
| --- | --- | --- | --- | --- | --- | --- |
| 20 million | 1,400 | 1,809 | 975 | 877 | 423 | 371 |
| 20 million | 8,000 | 2,266 | 546 | 876 | 422 | 289 |
| 500 million | 1,400 | 1,962 | 1,128 | 1,033 | 579 | 527 |
| 500 million | 8,000 | 2,427 | 707 | 1,031 | 577 | 444 |

The last column is the floor for any design that shows seats a Merkle path, and makes a held booking 3.5 to 5.6 times an open one. Eight paths in
one shard share only its top three levels. So no sharing of proofs can reach 1.2.

- **One shared proof a payload** is the better option at the peak, by these figures, but they flatter it: real bookings read at several heights, and each height needs its own entry and its newest runs.
  It saves a client and a keeper nothing. It was not built.
- **Leaving out the runs** was built. The runs show only that a key has not been written since the fold, and a seat's window knows that for 64 blocks.
  We had overlooked the larger gain: a held booking used to read twice, since an ordinary read leaves out runs that the client knows. The short proof is part of the first read.
- **Leaving out the entry too** would save 450 bytes more. Seats would have to remember each shard's previous tree, which changes the table's format. It was not built.
  To put folds' results in the window instead would be unsafe, since a rival chooses both sides of a collision of 96-bit marks.

Four peers and the load shared 4 cores of a busy machine, with 2 million keys in 64 shards (`scripts/measure`, with `--held`). These are single runs
of 10 s, and every shard was folded every 32 blocks. Bytes and CPU are for each commit and each peer, at 4,000 a second.

| | open | held, whole proofs | held, without runs |
| --- | --- | --- | --- |
| highest rate tried with p99 <= 1 s; the next | 14,000; 16,000 | 4,800; 5,500 | 9,000; 11,000 |
| bytes received | 496 | 3,008 | 1,550 |
| sent: parts and shreds | 143 | 1,794 | 755 |
| sent: rows, to readers | 407 | 954 | 427 |
| sent: archive | 165 | 436 | 363 |
| sent: folds | 73 | 74 | 75 |
| a peer's CPU at the highest rate, or at 12,000 for open and 4,000 for whole | 49 µs | 138 µs | 80 µs |
| one seat alone, 1,400 a block: bytes and time | 118, 9.1 µs | 1,552, 36.2 µs | 759, 19.3 µs |

Two limits remain. A quiet shard waits up to 16 periods for its fold, so most of its bookings carry whole proofs, with more runs than above.
And a block's 8 MiB of weight counts each transaction uncompressed, so by arithmetic it holds fewer than 7,000 held bookings at 500 million keys.
Only a design that carries no proof, and protects the holder where the row is kept, could meet the aim.
