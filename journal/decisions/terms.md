# Leaders that outlast an epoch

## The problem

A skipped round delays about six blocks' bookings, and a liar can spoil one round for each term that it is drawn for. Under [the first rule](leaders.md) an epoch of 1,000 blocks began 19 terms, nine of them in its first nine rounds.
With a tenth lying that is two skips an epoch and 1.3% of bookings, so liars set the p99. And 61% of edges had a liar among their nine trials.

The floor is no trials at all, but then a leader that censors in a way that headers do not show would lead for good.

## The rule

[consensus.md](../../docs/design/consensus.md#choosing-the-seats) states it. Each part answers one cost or attack.

| part | why |
| --- | --- |
| The roster names the leaders, with or without a seat | No trial at an edge. Crews are drawn as before, so the odds of a faulty committee are unchanged |
| One turnover an epoch, a sixth of the way in | A tenth lying then spoils about one round in eight epochs. The new leader is proven before the draw |
| Each failure also ends the oldest term, within 100 blocks | Liars never fail by accident. A spell in which honest leaders do would leave liars every term for 1,000 blocks |
| A broker's terms are capped by its stake | Among four brokers, restarting the honest peers in turn would hand the fourth every term |
| Thin or slow blocks end a term | Otherwise a censor delays a ninth of all bookings by a round, for half an hour |
| A block is timed from its parent's date to its child's | Its leader chooses its own date |

## What it gained

These are virtual times from `harborline-sim SEED --load --pool 100 --machines 50 --literal`, at 2,000 bookings a second in spells of 10 s. With `--liars 10 --epoch-blocks 100 --clients 40`, the seven spells after the first had these p99s, in ms:

| seed | terms of 100 rounds | terms carried over (f56f7376) |
| --- | --- | --- |
| 1 | 547, **1,281**, 669, 690, 659, 669, 635 | 599, 557, 526, 565, 539, 774, 527 |
| 2 | **1,005**, 627, 519, 590, 549, 500, 493 | 524, **906**, 572, 524, 770, 590, 507 |
| 3 | 514, 843, 491, 511, 535, 552, 547 | 514, 535, 517, 542, 535, 553, 509 |

Bold spells had a skip. That is too few skips to count on, so `a_tenth_of_the_stake_spoils_a_round_in_few_epochs` runs the rule alone for 40 epochs.
The first spell took 1.1 to 3.4 s under both rules, on two seeds with no skip: clients and proxies had yet to learn who lies.

## A failed trial

Each step of a round had its own timeout, so a liar that was late at each cost 0.8 to 1.1 s. These are the first 10 s with `--liars 33`, and the p99s of seeds 1 to 4, in seconds. Each pair differs only in the one rule.

| rule | lies | without | with |
| --- | --- | --- | --- |
| No shred after the proposal: skip after half a timeout | withholding | 4.6, 4.9, 3.3, 3.2 | 2.6, 3.2, 2.3, 2.8 |
| One deadline for all steps | leaders' and voters' | 2.6, 1.2, 1.2, 1.0 | 2.0, 1.3, 1.0, 0.8 |
| Dropped: keep the payload after next open while a round is overdue | withholding | 2.7, 2.5, 2.3, 3.1 | 2.6, 3.2, 2.3, 2.8 |

A liar can pass its trial and fail later, at the old price. Only the rarity of terms bounds that.

## What failed, or was not built

- **Demerits for each poor block** (f56f7376). A late leader lengthens a neighbour's span too, so three of them moved the median and kept their terms. Terms are now judged by means, against the third quickest.
- **Ending a term at every review for being a quarter slower** (4e8e3431). On saturated machines that ended an honest term at the first review, and each such end costs two trials.
- **Seats skipping a leader that is often late.** They would disagree, and a split round is notarized but not saved.
- **Proven leaders standing in for a failed one.** It only puts the trial off, and after an outage the first to succeed would lead every round.
- **Keeping bookings from a leader on trial.** Every trial would then cost a round, and an empty block proves little.

## A check that relied on skips

After its faults, a simulation waited for a moment at which every honest peer was within 8 blocks of the log. Peers outside a large pool rest for 16, and liars' replays keep the log at full pace, so that moment needs a pause in the log.
With lasting terms, `a_large_pool_with_long_epochs_keeps_its_promises_amid_liars_and_faults` made 300 blocks without a skip, and failed though the peers were following. Each peer must still come within 8 blocks, but a resting one may do so at its own moment.

## What is left

- The roster is drawn half an epoch ahead, so a leader that fails after the draw is tried once more at the edge. With 5% churn an hour that is about one edge in 80.
- Headers cannot tell a slow leader from one of its neighbours, so half of those reviews end the wrong term first.

## What was tried against it

- **Passing a term on.** Anyone can foresee the drawn leaders. A liar skipped its round when the one nine rounds on was another liar's, which made the term the newest and ended an honest one early.
  Running the rule alone for 40 epochs, a third of the stake led 66% of the rounds. Age now belongs to the lane, and the test holds a third to 45% and a tenth to 20%.
  That alone would still let liars time an early end, or frame a neighbour, for a round drawn to a liar. So a review names its heir from a sequence that is fixed for the epoch.
- **A round that is not after its parent's** made a tenth term, and a panic. A seat decides a proposal before it checks the parent's certificates, so a leader could name a later block of its own as the parent.
  The test reaches the panic through a delta. Seats now refuse such a proposal, and the rule takes any round.
- **Left, by arithmetic:** liars that can end any honest term at will, by framing it or attacking its machine, hold up to twice their share. An early end that the draw overtakes moves to the next epoch.
  **That bound was wrong** for attacks on machines, since liars' terms end early only once in 100 blocks, however many leaders fail. Running the rule alone, a third of the stake led 47% of the rounds with one attack in 100 blocks,
  and 97% with one in 25, which is the expected failure `liars_that_can_end_any_honest_term_gather_no_more_terms`. Making honest leaders 250 ms late, all at once or one after another, left liars at 45% or less. No fix was tried.
- **Held, by reading:** members with no seat among proxies, in the archive and in feeds; a switch of versions, a restart and `audit` in mid-term; the trial's deadline, which grows with the timeout and is dropped after ten timeouts;
  parts sent early across an edge; skipped rounds as ranges; reported step times; paced mending.
