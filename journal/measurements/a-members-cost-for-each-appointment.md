# What a member spends on each appointment

## The problem

Among 1,000 peers a member spent 70 µs on each appointment, where `budgets` said 20. A block of 8,000 took a seat over 100 ms to decide, on one thread.

130 peers of 7ef6f398 were profiled with `--crew 1 --liars 10` and blocks of about 770, on a machine that was also compiling. Apart from BLS, a member's workers spent about 38 µs on each appointment:

| Ed25519 | BLAKE3 | judging | copying | decoding | kernel | runs | allocator | window | Reed-Solomon | the rest |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 7.0 | 4.4 | 4.2 | 4.1 | 3.3 | 2.8 | 2.0 | 1.9 | 1.8 | 0.6 | 5.7 |

We expected one large cause, such as distinct signers or repairs of shreds. **There was none.** The gap has three smaller ones.

- **Cold caches.** Checking and deciding blocks of 500 took 18 to 20 µs with a core to itself, and 33 when five such programs shared one core, as members do.
- **Small blocks.** Signatures took 4.3 µs at 500 and 1.7 at 8,000, with 1,000 signers. A small block also changes an entry of the shard table for nearly every row.
- **Other roles.** A member is also a gateway, a proxy and a keeper. Its workers had under a third of its samples.

## Roofline

An appointment is 380 bytes. [Deciding needs 5 to 6 µs](a-seats-time.md#roofline), two-thirds of a signature about 2, and coding and hashing 1,600 bytes of pieces about 1. So the floor is 8 to 9 µs with warm caches.

## What each change gained

A cut-down `budgets` that reads the process's CPU clock made these. Each appointment was signed alone by one of 1,000 brokers, and had four reads, a guard and a record. There were 1,024 shards and a full window. The builds ran at once **on one shared core**, so that
all had the same noise and cold caches. Figures are µs of CPU for each appointment, from two such cores, with blocks of 500. Each row includes those above.

| | checking | deciding | applying a delta | the delta's bytes, without outcomes |
| --- | --- | --- | --- | --- |
| 2c683432 | 9.5 / 9.8 | 23.5 / 23.9 | 6.7 / 6.7 | 177 |
| Hash each slice across all pieces as it is coded, and store only the seat's own | 9.5 / 9.6 | 22.7 / 21.8 | 6.8 / 6.7 | 177 |
| Prepare marks, weights and contention while checking; look refusals and pages up in the payload's order; pack rows once | 10.6 / 10.7 | 19.4 / 19.3 | 6.8 / 6.8 | 177 |
| Size the index of pages by the load | 10.3 / 10.9 | 19.6 / 19.7 | 6.3 / 6.3 | 177 |
| Mark only the folders of claims' rows, name each page once in a delta, and prefetch buckets. These were not timed apart | 10.4 / 10.0 | 18.7 / 18.8 | 5.6 / 5.7 | 142 |

With blocks of 8,000, from the first row to the last: checking 4.7 to 5.0, deciding 18.2 to 13.1, applying 3.4 to 3.0, the delta 113 to 77 bytes, and the window 107 to 81 MB.
The first four builds gave the same block after 84 blocks. The last gave the same outcomes and shard table.

Transactions that only read the same key used to count as contended. Every appointment reads a plan and sealing keys, so all were judged twice.

**A claim's row needs no mark of its own,** since its key has its block's height and it is written once. Only a read of a row that does not exist yet can be overtaken, and that now counts as a listing of the folder.
So an appointment leaves five marks and not seven, and weighs 759 where it weighed 897. A block holds 11,000.

## Several cores

`proofs::cores` lets a job split itself among threads that the peer lends, so the state machines still start none. The alternative was a job for each part. Deciding has about ten steps that
borrow from each other, and each would have needed a message and a turn on the node's thread. The peer has one pool for the present round and one for the next, since a pool takes no new job while it has parts of an old one.

The machine was too busy to time threads, so **these are not wall times**. The parts ran in turn, and only the longer of each pair was counted. That is a lower bound, since it leaves out waking threads and lets nested pairs overlap.

| parts | 1 | 2 | 4 | 8 |
| --- | --- | --- | --- | --- |
| checking 8,000, ms | 45 | 24 | 19 | 13 |
| deciding 8,000, ms | 95 | 56 | 50 | 36 |

## On real peers

**No gain has been shown on real peers yet.** The 130 peers ran once before and once after, at different rates. They got under seven cores both times, made under one block a second, and passed `check`.
Shreds were 92 KB an appointment before and 139 after, and parts 0.7 and 1.7 KB. That suggests payloads that were sent again, but it was not traced.
Two peers at 3,000 a second started their threads, and passed `check`.

## What is left

A seat still spends about 14 µs on an appointment in a large block with a core to itself, and twice that in a small block on a shared core.

- Billing, the lottery and the granting of claims are on one core.
- The index of pages is still the largest item, at a fifth. Dropping old events only when a bucket is next written would halve its copying, but a liar could then double its memory.
- Every seat checks all 67 signatures of each fold's certificate, which is as many as 100 appointments need. To share them out, a block would have to commit to its certificates.
- Without IFMA nothing was measured, and nothing changed but the splitting. Of an appointment's 380 bytes, about 330 are its signer, signature, nonce, id and sealed record, so no other compressor was tried.
