# Liars set the p99

## The problem

On real machines 15 to 30% of rounds were skipped, and no run had a p99 that we could explain: distance, load and liars were all mixed up. So we gave the
simulation a timed plan, `harborline-sim 1 4 --timed`. It has 300 peers and no load to speak of. A message takes up to 70 ms, a job or a sync up to 50, and a tenth of the
stake lies four times in five. It has one epoch, since among 3,000 brokers a liar leads about once in ten epochs, and benching it for four does nothing.

**With no load at all, the p99 was 2.46 s.** So no saving of CPU could have met the goal.

To see which lies cost that, we let the liars tell one kind at a time (150 peers, after the first two changes below):

| lies of | no one | keepers | gatherers | voters, collectors and batches | leaders | all |
| --- | --- | --- | --- | --- | --- | --- |
| p99, ms | 1,294 | 1,279 | 1,294 | 1,386 | 1,833 | 2,110 |

## What was raced

Each row adds to the one above. All have the same four seeds, with 300 blocks and about 1,000 bookings each. One seed's p99 differs from another's by up to 450 ms, so the
p90 is the steadier guide. The first three rows were settings of a throwaway build.

| ms | p50 | p90 | p99 |
| --- | --- | --- | --- |
| the rules of 9266307 | 932 | 1,519 | 2,464 |
| 1. patience follows the step that is waited for | 885 | 1,294 | 1,933 |
| 2. what a skipped round held goes into the very next block | 880 | 1,299 | 1,796 |
| 3. leaders have terms (0cd518d) | 869 | 1,150 | 1,635 |
| 4. batches no longer wait a quarter of the lag to be checked (85fa557) | 841 | 1,077 | 1,535 |

**1.** [To cure thin blocks](thin-blocks.md) we had let patience grow with how far a whole round ran over 200 ms. That was right for busy cores and wrong for distance: four hops make a
healthy round 350 ms, and so a silent leader was waited for about twice as long as the design asks. A member now times the two things that it can wait for, a proposal and a quorum.
It allows twice what two in three of the last nine took, so a third of the leaders can dawdle without moving it.

**2.** Gatherers had already told the next leader that they had no more for it. So the bookings that had waited longest were the ones that it did not wait for. With 100 peers this gained nothing
(1,686 against 1,730), since nearly every member is then on duty in every round and holds them already.

**3.** A leader whose block is saved leads again nine rounds later, up to eight times, and one that fails leads no more. A liar can spoil only one round for each term that it is drawn for,
whether it fails at once or first earns trust. With 150 peers and six seeds, terms of one, four and eight rounds gave 1,828, 1,575 and 1,484 ms. Longer terms would not fit the 64 rounds that the state remembers.

The committee still changes every round, so a leader often has no seat in the round that it leads. It is sent the batches all the same, and has nothing else to do then. Safety never depended on who leads.
Seats go by the certified log, and one that has not seen the term's last round certified follows the drawn leader. If they differ, a round is skipped.

The price is that a leader who is slow, but never slow enough to be skipped, keeps its term. Its share of all rounds is still its share of the stake.

[stragglers](../measurements/stragglers.md) later made terms forty rounds long, and took row 4 at every load.

## What did not help

With 150 peers and rows 1 to 4, the p99 was 1,451 ms. It was 1,478 if the leader waited twice as long for stragglers, 1,460 if seats told it twice as often what they held, and 1,484
if batches were cut 60 ms earlier. With 100 peers, not allowing for batches that are still arriving made it worse (1,831 against 1,730).

## What was not built

- **One leader for many rounds running.** It skips as seldom, and needs no rule about earlier rounds. But a liar could then leave a rival's bookings out for seconds on end.
- **A deputy, who proposes if the leader is silent.** A liar that sends two blocks has spent the seats' votes, so it would only choose that lie. Skipping at once on a wrong parent, or on proof of two blocks,
  has the same fault. Each would have flattered our own liars, and done nothing against one who simply waits.
- **Sending to the next epoch's gatherers early.** Bookings in an epoch's first blocks wait up to 500 ms longer. With an epoch of 100 blocks and no liars, that took the p99 from 1,191 to 1,320 ms. Real epochs are longer.

## On real machines

50 peers ran on ten two-core VMs in four sites 20 to 70 ms apart, with five of them lying, at 1,500 bookings a second. Each run is 55 s on a fresh federation, and every history passed `check`.
They ran as new, new, old, new, old, new, old, since a fault in our script lost the first two old ones. No booking failed.

| | rounds skipped, of about 270 | p50, ms | p90 | p99 |
| --- | --- | --- | --- | --- |
| 9266307 | 17, 23, 22 | 391, 389, 403 | 528, 668, 676 | 922, 950, 909 |
| 7959b27 | 8, 1, 3, 2 | 381, 375, 381, 395 | 508, 471, 471, 498 | 991, 602, 778, 737 |

The worst p99 is a new one's. Its slowest seconds were its first four, and without the first five it is 901. Rounds here took 200 ms, so the old patience had not grown, and the gain is the terms'.

## What the simulation hid

Its cores are never busy with anything else. With rows 1 and 4, [1,000 peers on one machine](thin-blocks.md) committed 2,386, 2,319 and 2,180 of 3,100 a second (7f5474c), where 9266307 in turn committed 2,896, 2,899 and 2,756.
They moved more bytes for each, so we take it that batches missed their rounds again. Our first guess was that seats left their own slow checks out of the timing. Counting those (7959b27) was in that race, and had not cured it.
Then we ran each of these once:

| patience | batches are checked | terms | committed of 3,100 | p99 at 3,100, and at 2,000 |
| --- | --- | --- | --- | --- |
| steep | when a worker is free | yes | 2,314, on a busy host | ∞, ∞ |
| by the lag | when a worker is free | yes | 2,935, on a busy host | 2.6 s, ∞ |
| **steep** | **after a quarter of the lag** | **yes** | 2,899 | 2.7 s, 2.0 s |
| by the lag | after a quarter of the lag | yes | 2,773 | ∞, 1.7 s |
| by the lag | after a quarter of the lag | no | 2,886 | 2.5 s, 1.6 s |
| steep | when a worker is free | no | 2,894 | 2.7 s, 1.9 s |

"Steep" is four times a proposal's usual time, less 200 ms. It grows quickly where cores are short. b90087a takes it, and undoes row 4.
That gave some of the gain back: the timed plan had a p50 of 890 ms, a p90 of 1,171 and a p99 of 1,751. So e26a440 does both only once blocks average 64 KB.
**On e26a440 the plan has a p50 of 835 ms, a p90 of 1,085 and a p99 of 1,614.** Heavy loads over a distance may be nearer b90087a's figures. e26a440 itself was not run among 1,000 peers.
Single runs cannot say which of the two was to blame. Row 4 had also let a member's folds keep bookings waiting, which a review found (1c67ebe).
