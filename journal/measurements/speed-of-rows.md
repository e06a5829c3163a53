# The speed of rows

Each bottleneck in the order that it was found. Figures are processor time on an Intel Xeon (Emerald Rapids) VM that
others were loading heavily, from the `busy` example of `harborline-store` (3b6ba3f). It feeds a real keeper on a real
file with the second half of a `bookings` trace, and checks every fold and read. Moves and cancellations are left out,
so it overwrites few rows. The allocator is mimalloc throughout.

    harborline workload bookings --rate 14000 --seconds 60 --brokers 300 --seed 5 | busy 64 64 0 32
    harborline workload bookings --rate 40000 --seconds 51 --brokers 300 --seed 5 | busy 1024 4 490000 32

The first is one of 16 peers that each keep all 64 shards. The second is four shards of a federation with 500 million
keys. These are the ranges of three runs, with old and new running side by side. Times are in µs.

| | small, before | after | large, before | after |
| --- | --- | --- | --- | --- |
| a write: every keeper | 10.0 to 11.0 | 5.3 to 5.8 | 31 to 48 | 28 to 47 |
| the keeper that makes the fold, besides | 3.9 to 4.4 | 2.8 to 2.9 | 7.9 to 9.6 | 5.6 to 7.0 |
| a seat checks the fold | 1.4 to 1.5 | 0.9 | 2.3 to 2.5 | 1.3 to 1.7 |
| a seat makes the run | 0.9 to 1.0 | 0.8 | 0.9 to 1.0 | 0.9 to 1.1 |
| the fold's bytes | 122 | 123 | 200 | 201 |
| a read: its keeper | 83 to 91 | 44 to 45 | 26 to 31 | 16 to 20 |
| its client | 35 to 39 | 17 to 18 | 26 to 28 | 15 to 17 |
| its bytes | 5,394 | 3,350 | 3,965 | 2,158 |
| written to disk in all, MB | 718 | 384 | | |
| peak memory, with the trace in it, MB | 595 to 601 | 445 to 467 | | |

A shard of 2 million rows still takes 37 MB of memory, and 244 MB of a file 285 MB long.

## 1. Rows were copied more than they were hashed (6c6751b)

A fold passes over several old rows for each that it writes. Each was decoded into three allocations, and copying,
cloning and freeing them topped the profile. Now a row is *lent* from the page or buffer where it lies. A run and a
fold's changed rows are each one buffer, so freeing them no longer needs a job. Pages that lie side by side are read
with one seek.

## 2. One hash at a time (6c6751b)

A fold's hashes form many short chains, and a processor can work on 16 at once. So a hash is now asked for, and worked
out later with the others at its level.

| two blocks, the best of 300 tries | alone | 16 at once | |
| --- | --- | --- | --- |
| SHA-256: `sha2`, and `commonware-cryptography` | 118 ns | 57 ns | |
| BLAKE3 | 133 ns | 23 ns | chosen |

This reverses the choice in [state-proofs](../decisions/state-proofs.md). The hash is the published keyed BLAKE3, of a message
padded to 128 bytes, with one fixed key. The call that hashes many is public in `blake3`, but undocumented and marked
unstable. So it is used in one function, and a test holds it to the plain hash. If it goes, the fallback is slower and
gives the same roots. We did not try one compression for each branch: it saves less, and is no published hash.

We guessed that checking a fold would get three times faster. It got 1.6 times faster: reading the witness, sorting the
writes and laying out the messages are now most of it. With the first change, a write fell from 9.9 to 7.1 µs.

## 3. A read opened every unfolded run (6c6751b)

Each run's root now also covers a Bloom filter, with a byte and four bits for each path. A read opens only the runs that
admit its key, and passes the rest with their filter and root. Seats make the filter from the block, so a liar cannot
change it. Keys chosen to be wrongly admitted only bring back the old cost. A run of over 512 rows has no filter.
Listings and watches open every run as before, and now carry the filters too.

## 4. Storing a row rewrote its page (c5d969b)

redb's writes were then over half of a keeper's work, and most of that was for each page and not each row. Flushing
every 20 s would have lost more runs in a crash than fellow keepers hold. So runs are still stored every 5 s, and a
shard's rows only every fourth time, in turns. A write fell from 7.1 to 5.7 µs. A restart replays up to 15 s more.

## 5. Folded runs kept their tries (c5d969b)

A run is kept for 64 heights after its fold, and hardly ever opened. Eight blocks after the fold it now keeps only its
rows, and works out its trie again if asked. With the later flush, which holds more, memory fell from 499 to 445 MB.
The price is that the first read at an old height is slow.

## Folding every 64 blocks

| folds 32 and 64 blocks apart | small | large |
| --- | --- | --- |
| a write: every keeper | 5.3 to 5.8, and 4.2 | no difference that we could see |
| the fold's bytes | 123 and 102 | 201 and 182 |
| a read: its client | 17 and 27 | 15 to 17, and 22 to 28 |
| its bytes | 3,350 and 5,697 | 2,158 and 3,273 |

By arithmetic that saves 16 peers and their load about 35 µs a booking, of the 860 that they may spend, and gains 4
peers nothing. Our one race of real peers was starved of cores and showed nothing, so `dev` still picks 32.

## 6. A B-tree paid a page for each scattered write (3d7f1ac)

After all that, a write to a large shard still cost about 30 µs. Each booking's record falls on a page of its own, which redb
read, copied, split and wrote. Doubling its cache to 16 MB had given 25 to 33 µs against 27 to 30. Worse, an import fills its pages, so the
first write to each splits it, and ten minutes of the peak doubled the file. Twenty such shards would not fit an 8 GiB disk.

So we raced the design that we had left untried. A shard's rows are now *sheets* of up to 128 KB, in order, in levels that are each a
twelfth of the next. A flush is merged into the top level, and sheets sink one at a time, so no merge needs room for a second copy of the shard.
A read takes about 2 KB from each of up to four levels, and there is no cache but the system's. All shards share one file, whose space is
written once and reused only when neither the durable root nor any reader holds it. A write is still two syncs.

These are single runs, old (3ece153) and new side by side. The last is ten minutes of one shard's share of 40,000 a second.

    harborline workload bookings --rate 14000 --seconds 60 --brokers 300 --seed 5 | busy 64 64 0 32
    harborline workload bookings --rate 40000 --seconds 51 --brokers 300 --seed 5 | busy 256 2 2000000 32
    harborline workload bookings --rate 2500 --seconds 600 --brokers 300 --seed 6 | busy 16 1 2000000 32

| redb, and then sheets | 64 small shards | two of 2 million rows | one, for ten minutes |
| --- | --- | --- | --- |
| a write: every keeper, µs | 6.0, **2.8** | 28.7, **8.6** | 33.3, **12.4** |
| the keeper that makes the fold, besides | 3.1, 2.5 | 8.2, 5.4 | 10.6, 7.5 |
| written to disk, with the import, MB | 375, 193 | 577, 477 | 1,054, 354 |
| the file at the end, MB | | | 570, **256** |

The `shard` example's 2 million rows now take 239 MB of disk and 31 MB of memory, open in 1.0 s, and prove a key in 14 µs. [storage](../decisions/storage.md) had 252 MB, 37 MB, 2.1 s and 26 µs.

The price is 690 lines of our own where 370 had wrapped a library, and a file that older peers wrote is thrown away. fjall is a library of this kind, but it took
29 MB of memory in the prototypes. The twelfth and the sizes were chosen by arithmetic, and no others were tried. Damage now costs one shard, and not all of them.

## What folds cost a seat in a large store

We expected witnesses to be most of a seat's work at 500 million keys, from the prototypes' 430 bytes and 6 to 10 µs a write. They are not, since half
of a booking's writes lie side by side in a door's folder. With 256 shards of 2 million keys at 40,000 a second, a fold is **197 bytes and 1.3 µs a
write**. A transaction has 2.25 writes and 133 of the 200 seats check each fold, so the mean seat spends 0.30 KB and 1.9 µs on it. With 16 times as
many doors to a shard, as in the ten-minute run, it was 234 bytes and 1.9 µs. These are on the Xeon, with AVX-512.

Folding every 64 blocks gave 178 bytes, and made a first read 5.1 KB where it was 3.1. So we changed nothing in folds.

## What is still slow

A read rebuilds its page from several layers in memory and the levels on disk, and hashes it: most of its 12 to 28 µs, and much of that in cache misses.
A seat that also keeps rows hashes each run twice, once for its root and again to serve it. And a busy peer's memory has not fallen: one of four, with all
64 shards, took about 900 MB after 30 s at 31,000 a second. By arithmetic most of that is the 64 heights that it must serve and the rows that wait for a flush.

## Found on the way

New hashes gave the simulator new schedules, and one stopped the log. A member 46 blocks behind had asked four others
for steps. Together their answers overflowed its room, each lost its newest steps, and none could be followed back from
the target. The member that was last asked now has room for its whole path (c05e3ce).
