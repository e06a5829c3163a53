# The speed of a client

With 4 peers, the load took nearly half of the cores: 188 µs for each commit, of which signing was about 10. No function had a tenth
of its profile. Xeon figures are single runs on a machine that others were loading, and the same program varied there from 148 to
172 µs. EPYC figures are from a quiet VM without AVX-512 IFMA, three runs each.

## 1. A booking passed between cores (b081c2d)

The top of the profile was the allocator and `memmove`, which suggested cache misses and not work. So we ran one client at 8,000 a
second on the Xeon, and changed only its threads.

| worker threads | 12 | 3 | 1 |
| --- | --- | --- | --- |
| µs a commit | 172, 184 | 162 | 115 |

`bench` now gives each client one thread, which takes an operation from its line of the trace to its line of the history. We expected
a third off. At 20,000 a second it was a tenth to a sixth: 124 and 134 µs, against 148.

**This gain is `bench`'s, and that of any program that can split its brokers among clients.** The gateway has one certified height, and so
one client, and still runs it on its peer's threads. The next two sections help every client.

## 2. Every read brought the same filters (c0c8672)

Two thirds of a read's proof were the filters and roots of its shard's unfolded runs, and a busy client had checked all but the
newest a moment before. It now keeps them, and says which it has. The keeper leaves those out, but for any that it must open. Nothing is
taken on trust: the new runs must lead back to a link that the client kept, and a link names every run before it.

| one read, in `busy` on the Xeon | 64 small shards | | 2 million keys | |
| --- | --- | --- | --- | --- |
| | before | after | before | after |
| bytes | 3,350 | 1,220 | 3,114 | 1,371 |
| the client, µs | 18 | 10 | 16 | 9 |
| the keeper, µs, with [sheets](speed-of-rows.md) too | 50 | 28 | 19 | 12 |

A client that has not read the shard since its last fold gains nothing. Listings and watches still bring every run, and so does a proof
that goes into a transaction. We thought of having concurrent reads share a question instead, but by arithmetic a client at 10,000 a second has
about half a read for each of 64 shards in the 3 ms that it can wait.

## 3. A waiting booking held its read's memory (0f64b6f)

An operation's task was 14 KB, copied several times as it started, and then held for 200 ms. The part that reads is now
allocated apart, and freed before the wait. `memmove` fell from 12.7 to 6.0 µs a commit, though the second profile had 16 peers and the first 4.

## 4. One thread cannot get a whole core (203412b)

We first gave a client 6,000 operations a second. Beside 16 busy peers its thread got about a third of a core, and fell behind.
These are 30 s runs on the EPYC, of 9bf7bff with and without this change.

| operations a client | 4 peers at 31,000: p99, ms | the load, µs | 16 peers at 14,500: p99, ms | the load, µs |
| --- | --- | --- | --- | --- |
| 6,000 | 1,180, 446, 391 | 129 to 139 | ∞, 885, 635 | 126 to 135 |
| **3,000** | 602, 618, 426 | 145 to 148 | 807, 655, 635 | 143 to 147 |

So we pay about 12 µs for the worst run's sake. The first run with 6,000 was also the one in which the VM waited most for its host.

## What did not help

- **Huge pages.** Side by side at 15,000 a second, the load cost 113 µs with them and 109 without, and a peer 47 and 45. A peer's memory rose from 370 MB to 443.
- **Another signing library where there is no IFMA.** Ours takes 17.9 µs without it, and `ed25519-zebra` 16.9.
- **Thin link-time optimization** saved only 1 to 4%. See below for the fat kind.

## Optimizing the whole program

| medians on the EPYC, 3d7f1ac | build, s | 4 peers at 30,000: the load, a peer, µs | p99, ms | 16 at 14,000: the load, a peer, µs | p99, ms |
| --- | --- | --- | --- | --- | --- |
| `--release` | 177 | 141, 55.6 | 391 | 130, 39.5 | 537 |
| thin | 189 | 136, 54.4 | 350 | 128, 39.0 | 440 |
| fat, with one unit of code | 601 | 127, 51.5 | 332 | 114, 36.8 | 360 |

The three were built at once on 32 cores. The last saves 7 to 12%, but no one would wait for it after each change, so it is
`--profile dist`.

## What is left

97 µs a commit on the Xeon with 6,000 operations a client. Signing is 10, hashing proofs 7, the kernel 7 and the allocator 11. The rest is spread over
hundreds of functions, few of them above 1 µs.
