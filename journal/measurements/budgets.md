# What one booking costs, against its budget

`cargo run --release -p harborline-load --example budgets` prints each budget beside what one core takes. Its input is
`workload bookings` with 3,000 brokers, which has 1.4 choices and 2.3 rows to a booking. All figures here are from an Intel Xeon VM with
AVX-512 IFMA, on 4 of its cores while others loaded the rest. "Before" is 10d21d9, and "after" is that commit with these changes alone.

## The seat, on one core

Blocks of 7,600 bookings, 1,024 shards and a full window. The two builds ran side by side three times, and swapped cores each time.

| | before | after | budget |
| --- | --- | --- | --- |
| a booking on the wire, B | 97 | 97 | 200 |
| **decoding and deciding, µs** | 6.22, 5.94, 5.87 | **4.79, 4.67, 4.73** | **3: missed** |
| of which decoding and ids | 1.02, 0.99, 0.97 | 0.76, 0.75, 0.74 | |
| signatures at the mean seat, µs | 1.20, 1.17, 1.19 | 1.21, 1.17, 1.19 | 3 |
| folds, µs of the round | 0.61, 0.61, 0.61 | 0.63, 0.62, 0.62 | 1 |
| folds, KB over all seats | 36.7 | 36.7 | 35: missed |
| an empty block at a seat, ms | 4.27, 4.12, 4.19 | 4.22, 4.07, 4.13 | 8 |
| at a member off duty | 1.34, 1.30, 1.32 | 1.33, 1.29, 1.31 | 2 |
| at any other peer that checks its header | 1.26, 1.22, 1.24 | 1.25, 1.22, 1.23 | 0.3, so one header in four at most |

A block's fixed cost here is only its cryptography and its state, with no links or disk. With blocks of 1,300 and 64 shards, a booking takes
116 bytes and its signatures 2.4 µs, because fewer bookings share a signature.

## The bottlenecks, in the order found

1. **Short messages were hashed one at a time.** BLAKE3's single compression was the largest function in a seat's profile, signatures apart. The library hashes many
   at once only if they are whole blocks of one length. Padding ids and folders to suit it would have changed every id and moved every key, so
   `proofs::lanes` hashes sixteen messages of any length together, and gives the library's digests. A 40-byte message takes 40 to 50 ns and not 92, and a 250-byte one 76 to 88 and not 270.
   It relies on the compiler to vectorize a loop. Our first version had a closure in that loop which was not inlined, and made a booking cost 25 µs. **No test sees that, and `budgets` does.**
2. **Each written key's folder was hashed to find its shard's room, and again for its run.** Nearly every block fits. So a block is now judged as if room were endless,
   and its runs' weights then say whether that was true. If it was not, the block is judged again with shares, as before, and its runs are made twice. No verdict changes.
3. **Transactions were visited in the lot's order, pass after pass.** That order is random in memory, and 8,000 transactions do not fit in a core's cache.
   Repeats, signers, the window's answers and the runs' rows do not depend on the order, and now go in the payload's. A key's fingerprint is taken as it is written, while its bytes are in the cache.
4. **A member with several seats checked every signature.** Slices went by seat number, so a dozen seats nearly always covered all three. They now go by member, with
   still at most 67 seats leaving any slice. Among 4 or 16 equal peers, at least three in four leave a third of the signatures to the others. A member with one seat gains nothing.
5. **A read's cache misses came one after another**, because a Bloom filter's test branched on each bit. It now has no such branch. Each proof's hasher also reuses its thread's buffers, and
   `bench` counts waits in a hash table. We did not measure these three apart, and together they are within the noise below.

## Whole processes

`scripts/measure` for 10 s on 4 cores, before and after in turn. The figures are µs of CPU for each commit. Nothing failed, and every history passed `check`.

| | | a peer | the load | p99, ms |
| --- | --- | --- | --- | --- |
| 4 peers at 12,000/s | before | 40.1, 36.3, 36.0 | 102, 93, 92 | 328, 313, 311 |
| | after | 36.6, 33.4, 35.7 | 96, 89, 92 | 309, 299, 313 |
| 16 peers at 5,000/s | before | 29.0, 31.5, 32.6 | 110, 116, 119 | 338, 553, 356 |
| | after | 28.9, 28.2, 31.6 | 110, 109, 124 | 336, 334, 358 |

A peer gains from nothing to a tenth, and the load nothing that we can tell from chance. The load is a client with its reads and a history to write, and its budget is 120 µs.

## What is left

- **Deciding** has no large part. The window's index is 15%, nearly all of it cache misses, and a walk down the registry to each broker's name is 8%.
- **Lists are a quarter of the bytes of all read answers**, though only one operation in 25. Without them a block's answers fell from 3.9 MB to 2.9. A list opens every unfolded run, since
  a filter knows keys and not folders. To change that is to change every run's root.
- **A keeper hashes each of its runs again** on the first read, although the seat in the same process has just done so. That is a tenth to a fifth of the time spent answering.
  Keeping the seat's tries would triple the memory of its runs.
- **The batcher and the leader check signatures a few at a time.** With 4 peers at 10,000/s the two took 5% of the CPU, which is more than all four seats' checks.
- **With 16 peers at 5,000/s**, deciding is 12% of the CPU, Ed25519 12% and the pairings of votes 11%.
- **The client** has no function above 3% of the whole. Signing is a twelfth of it, and reading the trace and writing the history a sixth.
