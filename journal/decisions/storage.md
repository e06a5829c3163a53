# How a keeper stores rows

Figures are from an Intel Xeon (Emerald Rapids) VM that others were loading heavily, mostly in single runs, so times
are rough. Figures from the prototypes say so.

redb has since given way to [sorted sheets](../measurements/speed-of-rows.md) (3d7f1ac). The layout of a row and the rest of this design stand.

## The problem

A laptop must keep 2 million rows of 100 bytes in 60 MB of memory and 300 MB of disk. A peer in a federation of four
must keep every shard, at 60,000 writes and 10,000 reads a second. Both must prove any of the last 64 heights, and
neither may trust its own disk.

## Rows on disk, and hashes only above them

The prototypes chose redb: 112 bytes for a 100-byte row and 9 MB of memory, where fjall took 29 MB and nomt 231 MB.

By arithmetic, a hash beside each row breaks the disk budget, and so does keying rows by their whole path. So a row is
keyed by six bytes of its path and its own key, with a comparison that works out the rest on a tie. A test uses two
folders that do tie. Memory holds only the branches with more than 16 rows below them. The rows under those are
hashed again for each proof, which also catches a damaged row before it is served. We chose 16 by estimate, and did not
try other sizes.

`cargo run --release -p harborline-store --example shard`, for 2 million rows:

| | |
| --- | --- |
| disk | 252 MB written, in a file 285 MB long |
| memory, once loaded and after 100,000 reads | 37 MB, for the tree and redb's 8 MB cache alone |
| checking the file and hashing the tree, at start | 2.1 s |
| proving a key in the tree | 26 µs |
| importing | 7.0 s, and 750 MB; 9 to 10 s before appending by cursor and sorting by numbers (e80dba6) |

That disk figure is for an import or a copy, which fill their pages. A shard that grew by scattered writes is looser:
the busy peer below had a 570 MB file for 2.4 million rows of about 50 bytes, with its runs. Nothing compacts it yet.

One file holds all of a peer's shards, so a flush is one commit. The price is that damage which redb notices costs all
of them, and that a freed shard's pages are reused and not given back.

## The disk lags on purpose

Old heights need old trees. Trees share their branches, so those are cheap, but their rows must be somewhere. The disk
stays at the *oldest* tree that is still served, and each later fold's rows lie over it in memory. So a flush changes no
answer, needs no lock against reads, and can be as late as we like: it is every 5 s ([later](../measurements/speed-of-rows.md), 20 s for rows). Runs are stored as well, so when
every keeper loses power at once only those 5 s of blocks are rebuilt.

Every row carries the height that wrote it, so replaying a run twice does nothing. Restarting, resuming a copy and
copying a tree that is changing are therefore one thing: replay the runs since a known link over rows of mixed ages,
hash them, and compare with the certified root.

A copy overwrites and never clears, so that a liar who starts one and falls silent costs nothing. The first version
(7a4e00a) broke this. During a long copy it replayed runs over rows that had not arrived, which spoiled the old rows as
a fallback, and the test of that very liar never caught up. Replay now stops where the copy has got to.

## A busy peer

One keeper on a real file, with 64 shards, 12,000 writes and 2,000 reads to a block, and the second 100 of 200 blocks
counted as 20 s. Half the keys had a folder each. The driver was a throwaway, and is not in the repository. It made
every fold itself, where one of four peers makes a quarter.

| cores | reads | next trees | making folds | flushing | the rest | longest input |
| --- | --- | --- | --- | --- | --- | --- |
| first version (e80dba6), folds every 32 blocks | 1.20 | 0.29 | 0.18 | 0.11 | 0.06 | 218 ms |
| 197674f, two runs | 0.86, 0.72 | 0.28 | 0.18 | 0.14, 0.11 | 0.06 | 14, 16 ms |
| 197674f, folds every 8 blocks | 0.51 | 0.61 | 0.45 | 0.16 | 0.09 | 15 ms |

We expected the rehashing of pages to dominate, and a read to take 35 µs, as it does with one shard in the cache. It
took 120 µs, mostly in cache misses in the unfolded runs: each was searched twice, and each branch looked up a leaf to
learn its prefix. Now a run is walked once, and a branch holds its first six bytes. The 218 ms went away when flushed
rows were freed in a job, and no longer on the serving thread.

So one of four peers needs about 1.2 cores, not the one that we hoped for, and reads are still most of it. Jobs run on
other threads, and lanes split the shards among several keepers. Memory was 660 MB: the last 64 heights, the unfolded
runs and the time to a flush, at that rate, are over a million rows. Keeping folded runs as plain bytes is the next
thing to try.

## What a keeper does not do

- It keeps runs for 64 heights, and beyond that only the newest 512 rows' worth. An older watch must use the log.
- It does not limit how fast one asker may ask. Only the questions that wait are bounded.
- If every copy of an imported shard is lost, the log alone cannot refill it. That needs a snapshot.
