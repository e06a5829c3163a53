# Snapshots at one pace

## The problem

[Among 20,000 peers](../measurements/where-the-time-goes.md#what-to-do-next-in-order) the archive sent a quarter of all bytes, and half to two-thirds of all messages. Each of 200 archivists fetches the whole of a shard of 240 MB to inspect it.
They were meant to share 96 MiB a second. But the registry asked for the next snapshot after about 512 blocks, finished or not, so the pace gave way to that deadline. While blocks were light it also asked for 16 at once.

## The options

| option | why or why not |
| --- | --- |
| Archivists alone slow down | Snapshots would overlap, and the sum would stay the same until they lapsed. The registry must wait too |
| The keeper reports the size, and the registry works out each turn | The most exact, but it changes a report and a row, and takes the size on a keeper's word. Not built |
| Fewer places inspect, or each inspects a sample | It changes what "safe" means, [for a third at most](../bugs/archive/snapshots-at-full-pace.md#not-built) |
| Ask 50 holders for a chunk, and not 62 | A fifth fewer bytes, but with a tenth silent nearly every chunk would wait out a timeout. Not built |
| Whole chunks from one peer | One message in place of 62, but only the keeper has them, and it cannot serve 200 |
| **A longer turn, and larger chunks** | Chosen. Every archivist still checks every row, and no format changes |

## The choice

Under protocol version 4, where a vault has over 64 assignments, an offered snapshot keeps its turn until it is safe or has lapsed, for 4,096 blocks at most. That is also the archivists' deadline, and both take it from `Vault::snapshot_blocks`.
Two are under way at most, and one while blocks are heavy. Smaller federations are as before.

In a large pool, a keeper cuts all but a shard's first 4 MB into chunks of 1 MiB. Release 0.2.0 takes chunks of up to 2 MiB, so that needs no new version.

| by arithmetic, for 200 archivists and shards of 240 MB | before | the turn alone | the chunks alone | both |
| --- | --- | --- | --- | --- |
| MB a second that are inspected, under load | 470 | 96 | 470 | 96 |
| queries and answers a second, under load | 233,000 | 48,000 | 61,000 | 12,500 |
| the most MB a second, while blocks are light | 7,500 | 192 | 7,500 | 192 |

A quarter more is fetched than is inspected. None of this was measured on real peers. The tests show the registry's rule, the pace's arithmetic, and that 70 simulated archivists make a snapshot of large chunks safe.

## The cost

- **The total work is unchanged, so it takes longer.** The first snapshots of 2 billion keys take about six days under constant load, where they took a little over one. Until then those rows are with their keepers alone.
  Renewals of such shards also come less often than once an epoch.
- A keeper that offers a snapshot and then trickles it can hold a turn for 4,096 blocks, and not 256. That is on a shard's first try only, and one that gives nothing is still reported after 30 s.
- With many archivists, small shards are snapshotted two at a time on an idle log, and not 16.
- Shards of over 390 MB still meet the deadline, and go faster than the pace.
- Inspecting a large chunk takes about 10 MB of memory.

## Copies of shards

Copies were [once in the spare lane, and were taken out](spare-lane.md#on-real-lines), since beside any other upload a wiped keeper took minutes. Only the asker knows how badly it needs a copy, so it now marks its query's id, and the answer's lane follows that mark.
A copy yields while eight fellows or more have not been seen to refuse, lie or fall silent, and its last query was answered in time. A copy that starves times out, which counts against its fellows, and so it ends by hurrying.
Federations of up to eight keepers a shard never yield. This was tested only in the keeper's state machine, and not on shaped lines.
