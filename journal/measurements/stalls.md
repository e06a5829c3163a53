# Stalls of a block or two

With 16 peers the p99 had become worse than the baseline's, although an ordinary second was as quick as ever. We suspected the disk: the archive,
checkpoints and the flushing of rows had all come since. Those were the smaller part.

## How we looked

A throwaway patch had every peer log, by the wall clock, each cut, proposal, vote, sync and certificate, and each job with its time on a core and waiting for one.
We joined that to the history, took each block whose slowest booking was a quarter slower than usual, and read what had happened around it.
The telling figure was when the *last* peer took a block as certified: most did 20 ms after the proposal, and in the bad blocks one did after 610 ms.

## What we found

**1. A seat that the quorum outran fell 600 ms behind.** A fold's witness goes to 133 of the seats of a round two ahead, and the rest get hearsay. In a small
federation the same peers sit in every round, so the fold is named at once, by a round in which one of them holds a checker's seat and has only the hearsay.
It waited 60 ms and asked the leader, but the block had been certified in 20, and everyone had dropped the batch. Then it waited out the 600 ms that are
allowed for a block that is still being decided. Meanwhile it sent no receipts and cut no batches, and if it was to lead, the log waited.

Now a seat decides with hearsay once the round is over, since it will cast no vote for it, and the last two blocks' batches can still be asked for.
We did not shorten the 600 ms instead: a seat that takes another's changes has no runs to feed its keepers with.

**2. After that it stayed a beat early, for good.** When a liar dates a block ahead, members keep to the 200 ms beat that its time sets, taking the first beat
after their last. A member that had missed a block took one too soon, and each early beat justified the next. Its batches were then promised to the next round
and cut during this one, so this one's leader did not wait for them. Those that lost the race lost 200 ms. Early members added up, which is why the second half of a run was worse.
Now the beat is moved only if the parent really is dated ahead.

**3. All peers went to their disks at once.** They checkpointed at the same height (up to 271 ms in the journal's thread), flushed rows in the same moment
(up to 648 ms, with reads held for up to 362), and synced a new bundle together (a vote's sync took 81 ms behind it). One slow seat costs nothing, and a slow quorum costs everyone.
So each now takes its own turn at all three. Here 16 peers share one disk, which makes this look worse than it would be on 16 laptops.

While reading we also saw that a leader could name a batch which seats drop on seeing its parent certified. That would skip the round. We never saw it happen, and it is fixed too.

**The slower read was no stall.** A busy client lets its link rest for 3 ms, so that questions travel together. That took the read's p50 from 1 ms to 4, on purpose ([speed](speed.md)).

## Figures

Single runs with the patch in, on an Intel Xeon VM that others were compiling on. 16 peers and the load shared 12 cores, or 8 at 100 a second. Times are in ms.
These histories were not checked; [races](../decisions/races.md) has runs that were.

| | | p99 | worst second's p99 | slowest answer |
| --- | --- | --- | --- | --- |
| 100/s for 45 s | 3ece153 | 528 | 705 | 705 |
| | with all but the archive's turns | 241 | 287 | 297 |
| 6,000/s for 45 s | 3ece153 | 434 | 602 | 721 |
| | with all but the archive's turns | 315 | 393 | 410 |
| 6,000/s for 100 s | 4b1a444, which has them all | 289 | 313 | 352 |
| 64 peers, 500/s for 100 s | 4b1a444 | 291 | 313 | 328 |

4b1a444 also checks fewer signatures, so not all of that row's gain is from here. What is left is the wait for the next block, 200 ms at the p99, and about 90 ms of agreement.

## What the simulation missed

It checks that every promise holds and that the log moves, and a stall of 600 ms breaks neither. It now also holds that, with no faults, no seat has to call for a block's changes.
The first version of that test passed without the fix, because it had too few folds.
