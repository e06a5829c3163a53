# First snapshots filled the machines of an idle federation

Among 20,000 peers with 500 million imported keys, [the median machine was 92% busy](../../measurements/appointments-on-many-machines.md#the-third-question) minutes after the load had ended, and one disk grew by 1 GB.

## The cause

First snapshots are due from height 2,001, and that run ended at about 2,240. The registry asks for 16 at once while blocks are light, and one at a time otherwise.
[Every archivist inspects the whole of each](unchecked-snapshots.md). The only limit was each peer's 8 MiB a second, which suits one peer on a machine, and which nothing multiplied by the number of archivists.
Each chunk was also fetched from 62 holders that were drawn afresh, so all 200 linked to each other.

We have no profile of that run. This reproduces it, with shards of the same size: `dev --peers 48 --crew 1 --shards 4 --keepers 3 --keys 2000000 --epoch-blocks 16`, with no load.
The peers went from 0.6 cores to between 5 and 7 once snapshots began, and sent 120 to 250 MB a second of pieces, on a machine that other work had filled. Perhaps two of those cores went on the log, which had stopped idling.

## The roofline

| by arithmetic | one snapshot of 58 MB | one epoch at 15,000 appointments a second |
| --- | --- | --- |
| data | 58 MB | 1.2 GB |
| on holders' disks | 232 MB, and 58 with its keeper | 4.7 GB, or 24 MB a holder |
| sent to fill the places | 0.3 GB | 6.2 GB, by 15 repairers in 50 s |
| sent to inspect it | 14.5 GB | none, since headers commit to the pieces |
| sent if no repairer delivers | 12 GB more | 20 GB for each repairer's part |
| the most that was allowed, before | 2 GB a second, and 32 with 16 at once | 0.12 GB a second; 2 with no repairer |

So an epoch was already spread out, unless its holders had to rebuild stripes for themselves. The disk's growth is the archive doing its job: all 1,024 snapshots take 3 GB on each of 100 machines.

## The fix

Work that every archivist of a vault may be doing at once shares 96 MiB a second among them. That covers inspection, and rebuilding a new bundle's stripe for oneself. Among 200 archivists it is a sixteenth of the old pace, and up to 12 are not slowed.
The pace gives way to a deadline, or slow snapshots would pile up and lapse: 512 blocks for a snapshot, and a quarter of an epoch for the stripes that an epoch still lacks. Repairs of safe bundles are not slowed.
Each archivist also keeps to one set of sources for a snapshot.

In the simulation, 100 archivists now send 78 MB in each half second of an inspection, over 3,102 of their 9,900 ordered pairs.

**Real peers gave no usable comparison.** We ran 96, with two snapshots at once, once each at a load average of 150 to 240. The old program was starved far below its pace, and sent 48 to 99 MB a second.
The new one got more cores, sent 77 to 148, and had both snapshots safe after about 55 s.

## Not built

| option | gain | why not |
| --- | --- | --- |
| Only 133 places inspect each chunk | a third | A chunk is checked from the last key of the chunk before |
| Each inspects a private sample | a fifth | To be caught, a bad chunk must be seen by 67 of 134 honest places |
| No snapshots while blocks are heavy | all of it, under load | A busy federation's imported rows would stay with their keepers alone |

The total work is unchanged. Shards of over about 50 MB meet the deadline, and so went faster than the shared pace, until [protocol version 4](../../decisions/snapshots-at-one-pace.md).
