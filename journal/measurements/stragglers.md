# What sets the p99 among thousands of peers

This follows [many-machines](many-machines.md) and [leaders](../decisions/leaders.md). The machines are two-core VMs in four sites 20 to 70 ms apart, each with 80 peers,
and a tenth of the stake lies. Crews are of two. Settings were changed while a federation ran, in a throwaway build, for 15 to 25 s each. **Each figure is one
run**, and two runs of the same settings differed by up to 100 ms in the p50 and 200 in the p99. So only large gaps mean anything.

## The problem

On 7149325, 3,840 peers on 48 machines committed 2,430 of 3,000 bookings a second, and held 2,000 at a p99 of 4.9 s. But 96 peers on the same machines, which is two
members on each, held 10,000 at 1.5 s with half of their cores idle. So distance and liars were not the whole of it, and we counted every message by its kind.

## 1. Batches were fetched twice (6cc5216)

| a machine a block, at 2,000/s | first sent | sent on to a later crew | served to those who asked |
| --- | --- | --- | --- |
| batches, KB | 2,593 | 403 | 432 |
| folds, KB | 1,492 | 224 | 434 |

A reminder is urgent and a batch is bulk, so a reminder passed the very batch that it went with, and the seat asked for it. A seat that was behind with its checks
also asked the leader for batches that it had, since a batch has no id until it is checked. Reminders now go only to those who were sent it two rounds before, and no one
asks while an earlier batch is unchecked. At 1,500/s afterwards, almost no batches were served, and folds served were a sixth of those first sent. We suppose those were the liars'.

## 2. A batch that missed one block often missed the next (18dfa82)

It went to the next crew only as their round began. The leader now sends its proposal to gatherers that it left out, and they pass the batch on at once.
Among 6,720 peers at 2,500/s, the p99 was 2.3 and 2.5 s with that, and 3.1 without.

## 3. One round in 90 was skipped (ce75957)

Under load a skipped round takes 1.5 s, and holds up every booking of that time. By arithmetic, terms of eight with these liars skip 1.1% of rounds, which alone is three bookings in a hundred.

| terms of | rounds skipped | |
| --- | --- | --- |
| 8 | 2 of 184, 8 of 308 and 7 of 204, among 3,840 peers | what we had |
| **40** | 1 of 170 and 5 of 330 among 6,720, and 10 of 1,081 among 10,640 | Four of the five, and four of the ten, came within a minute of an epoch's start, when nine leaders are new |
| an epoch | not built | Nine liars would know every lot of the epoch, and could hold all the turns for good by making each honest leader miss one |

The sizes differ, so this is no fair race. The price is that a slow or partial leader stays five times as long. Its share of all rounds is unchanged.

## 4. Every starting peer wanted a heartbeat (c764918)

515ebef had every peer send one, to know where its mending ends. Each tried another member twice a second, as members do. Every test passed. With 6,720 peers it was about
12,000 handshakes a second, rounds took 4 s, and under load **nothing was committed for two minutes**. Peers outside a large pool now go by blocks, and spread over 64 of them.
No test would catch this again, since it takes thousands of peers on slow cores.

## What lost

**Blaming late gatherers (b2514c3 and cc571b5, removed in 10a503b).** A client turned away from one that missed two blocks while others did not. In turn on one federation, that seemed to take such bookings from 3.9% to 1.5%.
Then one gatherer was found sending 43 MB a second, and we guessed that all the others had been blamed. Sharing among the better half did not help. So we ran different clients *side by side*, which we should have done first:

| p99, s | no blame | blame | blame that grows with each lapse |
| --- | --- | --- | --- |
| 400 peers on one machine | 2.44 | 2.39 | 2.39 |
| 6,720 peers on 84 | 2.85 | 3.36 | 3.10 |

**Other pacing**, among 6,720 peers at 2,500/s. None was kept.

| ms | p50 | p90 | p99 |
| --- | --- | --- | --- |
| as it is, first and last | 1,237 and 1,139 | 1,835 and 1,556 | 2,507 and 2,343 |
| the leader waits two-fifths as long for stragglers | 1,106 | 1,573 | 2,294 |
| batches are cut 140 ms earlier | 1,311 | 1,933 | 2,490 |
| that, and the leader waits twice as long | 1,434 | 1,982 | 3,375 |
| four times as many gatherers | 1,393 | 2,310 | 3,736 |

The second row looks best, but on 48 busier machines not waiting at all had 4% of bookings refused.

**Keeping freed memory, and huge pages.** Page faults are dear in a VM. With 96 peers at 10,000/s, the machines were as busy with both as with neither.

**Waiting to check batches by the lag** (removed in 22f76e5). Among 3,840 peers the p50 was 1,237 ms with it and 1,180 without. That leaves one rule for checks.

## What is left

With 10,640 peers on 133 machines at 3,000/s, the median machine is half busy, and a round takes 580 ms. Of that, 290 pass before the proposal, 100 until it is decided, and 190 until it is notarized.

- **A few machines set the pace.** A gatherer sends its share 200 times. The busiest sent 20 to 40 MB a second and were 80 to 100% busy, where the median sent 4. The leader waits for them, or their bookings wait a block.
  More gatherers lost, as above, since a message costs as much as several kilobytes.
- **Past its capacity it gets less done.** At 7,000/s a machine sent 16.6 MB of batches a block, over three times what the bookings needed. Late batches go to a second crew and clients resend, and both add to the queue.
- **A seat costs about 28 µs a booking on these VMs**, and its tunnel 8 more (96 peers at 10,000/s). Deciding is a third of the seat's part, and much of that waits for memory.
  Even on 240 machines, a quorum would need those that hold two seats. That caps the rate near 20,000/s by arithmetic, and the goal needs half the cost.
- **Checking certificates takes a sixth of a core on each machine**, mostly for peers off duty.
- **An epoch's first seconds are its worst.** Gatherers, leaders and links are all new, and the last epoch goes to the archive.
- **Sixteen snapshots start at once when the log is idle.** When that first fell due on 48 machines, idle rounds took 1.5 to 2.7 s for half a minute, and handshakes rose fiftyfold.
  A load that began soon after had a third of its bookings refused. We infer the cause from the timing.
- **So may peers that restart together.** When five of 48 machines came back, rounds took up to 4 s. The log had just been idle, so we cannot tell that from the snapshots.

The design that we would race next has a gatherer send each seat one coded piece, and the seats exchange them. It spreads the sending evenly, at the price of one more hop and many more messages.
