# Rows in bulk

Figures are single runs on a 32-core Intel Xeon (Emerald Rapids) VM whose load average was 110 to 500 from other work. So the
processor times mean more than the waits.

## The problem

A large test needs 500 million keys on 250 small machines, and a real federation starts from what its brokers have. The first
import took a shard's rows in any order, sorted them and wrote them in one commit: 7 s and 750 MB for 2 million
([storage](storage.md)). Genesis names every shard's root, so each machine also seemed to need every row.

## Made in order

A row's place in the trie is its folder's hash and then its name. So `dev --keys` hashes only the folders' names, keeps the
numbers of those in its own shards, and sorts four bytes for each. The rows then come out in order, and go through the hasher
and onto each keeper's disk 4 MB at a time. Peers that keep the same shards get copies of one file.

A folder has 16 keys. With 1,000, sorting them out would cost almost nothing, but a shard would have only 2,000 folders. A
booking's path would then leave the preloaded rows after 11 levels, and not 17, and its proofs and folds would look better
than they are. We did not run that. One key a folder gives 21 levels, but every machine would hash every name.

| 20 peers that each keep 2 million keys, all on one core | founded | ready | `dev`'s processor time | its memory |
| --- | --- | --- | --- | --- |
| 64 shards | 52 s | 106 s | 11 s | 40 MB |
| one shard | 17 s | 79 s | 12 s | 55 MB |

Each peer then spent about 3 s of processor time to check its file and hash its trees, which is most of the wait.

Since rows moved to sorted sheets, the first of those is ready in 28 s, with 4.5 GB on disk (8fecbb1, one run).

Hashing alone takes 1.3 µs a key (20 million in 26 s, with 108 MB). That is 11 minutes of one core for 500 million, which no
machine of a large run should repeat. So `harborline roots` does it once, and `dev --roots` takes the result. A machine checks
the roots of the shards that it builds, and a wrong root for any other gives a federation of its own, which no one joins.

A file of real rows is in no order. It is dealt into a scratch file for each shard, and each is then sorted in memory, as
before. So `--import` still takes hundreds of megabytes for each shard in progress.

## A peer with one large shard

The aim is 60 MB of memory and 300 MB of disk. At first only the disk met it. Kiosks, which never hold a seat,
joined a federation with one shard of 2 million rows. They copied it, and were measured after 15 s or more of light load. Each
figure is one peer. Resident memory includes 21 MB of the program itself, which peers on one machine share.

| | resident, MB | its peak | disk, MB |
| --- | --- | --- | --- |
| two cores, release build | 63 | 116 | 253 |
| the same, with `MIMALLOC_ALLOW_THP=0` | 58 | 86 | 253 |
| and with `MIMALLOC_PURGE_DELAY=0` as well | 56 | 63 | 253 |
| 32 cores, and so a thread for each | 75 | 95 | 258 |
| the same, while it filled its places of that shard's snapshot | 165 | 176 | 323 |
| two cores, a later debug build, three peers with huge pages off | 66, 68, 79 | 99 to 113 | 245 |

So much of it is memory that the allocator has not given back. We tried turning huge pages off while a peer is outside the pool.
The last row is that, and showed no gain, so it was not kept. Purging at once costs a busy peer time, which we did not measure.

We came back to it with `scripts/join`, and a count of live bytes by size. By then a kiosk on 32 cores rested at 96 to 112 MB.
Little of that was live: 10 MB of redb's pages, and the tree's branches, which are 16 MB by arithmetic. Another 29 MB was the program's file,
and the rest had been freed. The allocator puts new pages on memory that it has not yet given back, and they pin all of it.
So a peer outside the pool now gives memory back at once (d734eed). That cost a kiosk a million page faults, 2 s, while it copied
the shard, and about 200 a second after. Members do not: with the allocator's newer version, 4 peers at 20,000 a second spent 42 and 40 µs
a commit, against 40 and 42. A new peer also takes at most 8 cores, and the sheets have no cache.

These are at 40 bookings a second, which is one shard's share of the peak. Each row is one run.

| | resident, MB | of which its own | disk, MB |
| --- | --- | --- | --- |
| giving back at once; redb; 32 cores | 71 to 75 | 41 to 44 | 250 to 263 |
| with sheets | 62 to 64 | 33 to 35 | 239 |
| and 8 cores, in its first minute | 60 to 64 | 31 to 35 | 240 |
| the same, after five minutes | 69 | 39 | 245 |
| link-time optimization; redb with a cache of 3 MB; 32 cores; its first 40 s | 55 to 58 | 33 to 36 | 249 to 260 |
| link-time optimization; sheets; 8 cores; its first two minutes | 51 to 56 | 30 to 35 | 240 |

So the disk met the aim, and the memory did only with link-time optimization, which maps 8 MB less of the program.
At 2,000 bookings a second on the one shard, the kiosk took 150 MB.

### Getting under

Those runs had been lucky. A kiosk that is given places in the archive, and so fills and inspects a snapshot, rested at **95 MB** (9266307).
Counting live bytes by size showed 31 MB in use, of 61 MB of its own.

| | was | is | |
| --- | --- | --- | --- |
| the tree's branches | 18 MB | 9 MB | The lowest are packed, up to 16 pages to a *twig*, without the hashes in between (97dd2de). With a folder for each key, the whole process that loads a shard fell from 30 MB to 15. |
| the table for coding pieces | 8 MB | 2 MB | Commonware's copy of the same library uses GFNI, and makes the same pieces. It rebuilds a small block in 15 µs and not 420, and 2 MB in 3.8 ms and not 9 (cd5ef6f). Without GFNI the table is still 8 MB. |
| freed, and not given back | 30 MB | 13 MB | What one thread allocates and another frees stays with the first until it runs short. Off duty, each now gathers that up before it waits (059efae). The allocator's own options for this gained less. |
| threads | 57 | 13 | `join` kept 32 idle ones from enrolling. Each that works holds pages of its own, so a kiosk now has two of each kind, and not eight. |

A twig costs a read about six more hashes, which was 4 to 8% at first. Hashing them together, filling the lanes to a multiple of four, and a shorter way down
for one key won that back: a proof takes 21 to 22 µs, as before. Applying a sparse fold is still 5 to 15% slower in `examples/rows`, and in
`examples/busy` that was lost in the noise. By arithmetic, a twig that kept every hash would have saved only a third, and pages of 32 rows would double a read's hashing.

Both rows are `scripts/join 2000000` for seven minutes at 40 bookings a second, in a plain release build on a machine with a load of 200. About 27 MB of each figure is the program's file.

| | after five minutes, MB | while it filled and inspected snapshots | its peak | first read | serving |
| --- | --- | --- | --- | --- | --- |
| eight threads, as a voter on this machine has (just before b754483) | 57.5 to 59.2 | 52 to 63 | 71 | 0.2 s | 16 s |
| two, as a kiosk has (1817a18) | 52.9 to 53.6 | 50 to 55 | 59.4 | 0.5 s | 23 s |

Run again for ten minutes, neither grew. From the fifth minute on, the first swung between 54.8 and 60.9 MB, and the second between 50.9 and 56.8.

Before it has any part in the archive, it takes 47 MB. The shard takes 240 MB of disk. Its pieces of the snapshot are besides that, and among five peers
were another 110 MB, and three times that while one replaced another. With two threads the aim was met at every moment. With eight it was
only about met, and was missed while a snapshot was coded.

### With eight threads too

We had blamed the threads for the peak. But kiosks with one, two and eight threads for their links all reached 63 to 64 MB while they inspected a snapshot.
A count of live bytes gave 14 MB at rest and 20 at that peak. The allocator held another 11 to 14, in a page for each size in each thread, and 27 were the program's file.

Each row is the peak of each of four kiosks, or of those that were set up alike, over two snapshots or more. They had eight threads and one shard of 2 million rows, at 40 bookings
a second and epochs of 50 blocks. Which of them codes a snapshot or carries it is by lot, so the rows are only roughly comparable. Each adds to the one above.

| | peak, MB | |
| --- | --- | --- |
| before | 68.6 | |
| coding a slice at a time (047ff43) | 67.3 | It saves 2 MB of work space. A body of 2.4 MB is coded in 5.8 ms and not 12.9, and one of 600 KB in 2.0 and not 1.6 |
| spare workers left asleep, and three threads for the links (5d0edd6) | 60.5, 60.6 | Outside the pool, only two workers of each kind are woken until 16 jobs wait |
| one unit of code generation for each of our crates (7e75931) | 59.5, 59.5 | 3 MB less of the program, for about a minute more to build |
| chunks of 256 KB, where they were 600 | 55.5, **60.2** | The second came as a snapshot lapsed. We suppose that pieces of the next piled up, which they could to 16 MB |
| at most 2 MB of those outside the pool (4660582) | 54.0 to 56.1 | |

The last two rows also gathered up freed memory ten times a second (b33a50d). That was worth about 1 MB, and would cost every idle peer time, so we took it out again.
The allocator's options for keeping and reclaiming pages changed nothing that we could tell from chance. Folding identical code at link time saved 1.4 MB of the file, but needs one linker, and was not landed.

These ran a copy of the program. Run from where the linker had left it, 3 MB less of the same file was mapped.

**So the aim is met with the default settings, at one shard's share of the peak.** `scripts/join 2000000 --epoch-blocks 50` for seven minutes on 7e75931 peaked at **53.5 MB**, in a kiosk that coded a snapshot, and rested at 50. With the usual epochs, for four minutes on 10a503b, it peaked at 53.6.
A founder that lost its stake went from 81 MB as a member to 48 within 40 s (4660582, with 7e75931). Without GFNI the table for coding is 6 MB larger, which would use up the margin. We did not run that.
**At 200 bookings a second on the one shard it is missed**: the kiosk reached 64 MB, and was still growing after two minutes (10a503b). We have no profile of that.
The shard's disk is still 240 MB. While a keeper offers a snapshot it holds as much again, and its pieces of the archive are besides that.

## Export

A keeper serves a tree for 64 blocks, and a large shard takes longer than that to copy. Freezing one would need every shard's
keeper to agree to it at one height. Instead `export` does what a new keeper does: it copies each shard while it changes, and
replays the blocks that were made meanwhile. The file holds rows with their pasts, and the runs that were not folded, so
`verify` works out every shard's root and chain again. Those blocks' writes are held in memory, which suits a quiet log and
not a peak.

The first version, which was never committed, asked the pool for the shard table's entries, as a keeper does, and got nothing: the pool tells only
enrolled peers. It now reads one key of each shard, since every read's proof starts from the entry.

An import keeps each row's broker, which matters in a held namespace. It drops pasts and deleted keys.
