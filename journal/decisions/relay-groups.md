# Relays for each group of seats

## The problem

Among 3,000 peers shreds were over half of all bytes. A payload of under 24 KB reached each seat four times, and one of 160 KB 1.7 times.
All seats had the same relays, so a failure was every seat's, and spare shreds had to make that rare. Each of those few relays also sent 200 messages, or up to 4.8 MB, while the round waited.

## What was chosen

With *c* shreds and *m* members, the leader divides the members into √(*m*/*c*) groups of 20 or more, each with its own relays. That makes the leader's burst plus a relay's least: 24 and 25 messages for the smallest payload,
where it was 4 and 200. A quorum can do without one group in four, so with four or more the leader holds one spare shred back. With a tenth of the relays silent, a group is then short about 3 times in 1,000.

These are the simulation's virtual times, from `harborline-sim --load --literal`. The first columns have a pool of 200 on 88 machines, with a tenth of the relays silent, and one seed.
The last has a pool of 100 with 66 seats withholding everything, in its third ten seconds, for two seeds.

| | p50 and p99 at 1,000 a second, ms | bytes a commit | at 4,000 | bytes a commit | p99 with 66 faulty seats, s |
| --- | --- | --- | --- | --- | --- |
| no groups | 368, 593 | 59,800 | 405, 628 | 54,000 | 1.4, 1.2 |
| groups, with every spare | 346, 527 | 61,600 | 394, 553 | 55,400 | 4.0, 2.9 |
| groups, one spare fewer, a wave for a short group and more direct answers (8121c910) | 368, 525 | 46,800 | 398, 588 | 49,600 | 4.2, 2.7 |
| the same without more direct answers | the same | | | | 5.1, 4.2 |
| **groups, one spare fewer and more direct answers; no groups after a failure** | 346, 565 | 50,800 | 402, 606 | 51,500 | 2.9, 1.3 |

**The first version failed two load tests,** with a p99 of 6.8 s. With 66 faulty seats the quorum needs every group, and one is short in nearly every round. No way of repairing groups made up for that.
So a leader that ten members have asked for shreds uses no groups for its next twelve payloads. Liars can ask on purpose, which brings back the old cost. Before that, they can have the leader send one more shred for each member.

The gain is modest: 5 to 15% of all bytes, and about 20 ms. One seed with 66 faulty seats is still slower than it was.

## What was left alone

A large payload has one group, and 1.42 times its bytes. A tenth of silent relays would need only 1.23. But if a further tenth lose power, 1.23 leaves 0.98 of a payload, and most rounds would wait for a repair.

## What was tried against it

This was by reading. A lying leader can have a relay send a shred once to its groups and once to everyone, so at most twice as much as before. A shred's index and its `is_grouped` cannot index past the relays.
A later wave's relay that also had a group in the first wave, and was not sent that shred then, serves only its group. That costs one shred of a repair.
