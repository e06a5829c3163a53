# Fewer bytes for each fold

## The problem

Among 20,000 peers at 10,000 appointments a second, folds were 60 to 69 KB an appointment, or up to a quarter of all bytes. Checking them was only 2.4% of members' time, so we went for bytes and left the hashing.

## The roofline

67 seats must each see a witness, and 80 were sent it, with 40 more if three rounds brought too few signatures. About 70% of a witness is hashes that no seat can work out, to judge by what strong compression leaves.

## The encoding

One fold of the `peak_shard` example, with 500,000 keys, 128 blocks and three appointments in each. The compressors are the command-line tools.

| encoding | bytes | |
| --- | --- | --- |
| plain | 363,077 | |
| **LZ4** | 299,104 | 18% less, from the library that batches already use |
| zstd, levels 1, 2 and 6 | 284,239; 274,907; 270,212 | Its window also spans a folder's hash in both a run and the witness. It would add a C library to every verifier |
| writes sorted by path, and a witness that refers to them | not built | A second way to check a fold, for little more than zstd gains |

The keeper compresses once, in the job that proves the fold, and the carrier passes on those bytes. `Fold::check` is unchanged. A decoder refuses a fold that is longer than its plain form, or that expands over four times.
Carriers and checkers count both forms against their limits on memory.

## The copies

A carrier asks 70 seats. If too few sign, it asks a quarter more than are lacking and three besides, and after that 40 at a time. If every try were fitted, 66 faulty seats in a row could take up 20 tries.
The third try was [later made smaller](kept-dates.md#under-the-load-tests).

| seats that never sign, by arithmetic | copies before | after | waits of three rounds, before and after |
| --- | --- | --- | --- |
| none | 80 | 70 | 0, 0 |
| a twentieth | 80 | 72 | 0, 0 or 1 |
| a tenth | 81 | 78 | 0, 1 |
| a third | 120 | 98 to 138 | 1, 1 or 2 |
| 66 in a row, at worst | 160 | 154 | 2, 3 |

[We had turned this down](../measurements/a-shard-at-the-peak.md) for those three rounds. A fold comes every 64 or 128 blocks, so they add 4 to 7% to the runs that a read passes.

In the simulation's large pool, with a sixth of the small brokers never signing, 48 folds went to 74 seats on average. No run on real peers has counted either change.

The new timing made `keepers_get_every_run_though_a_third_of_the_seats_feed_no_one` fail. A resting keeper was 40 blocks behind when it was read, which is past the 28 for which it asks seats, and it answered that it did not hold the shard.
A read now waits its usual second for any keeper that is up to 64 blocks behind.

## Feeds were left alone

At 20,000 peers feeds are 2 to 4% of the bytes, and a keeper has about one shard, so subscribing by shard would save nothing there. By arithmetic most of those bytes are the headers that every peer stores.
What wakes an idle peer is its backlog, about every 2.8 s. The one pairing for each is about 10 cores among 17,600 resting peers, and the 2,000 front keepers are fed every block.

## What was tried against it

Counting both forms had nearly halved the witness that each sender is assured of room for while liars fill a checker's queue. That room is doubled, and a test sends 240 KB to a full queue.
On reading, the rest held: the inner decoding draws on its message's limit on memory, and a carrier passes on only bytes that it has decoded and checked itself.
