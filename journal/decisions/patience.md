# Patience

How long to wait for a leader, or for a gatherer, bears on no promise. But it is most of what a fault costs a booking.

## A minute without a block

In seed 6953 of the simulation one liar held 66 seats, and no block was certified for a minute. Seats double their patience
after skips in a row, and it had reached its limit of 8 s. We guessed that the liar's own rounds had driven it there, and that
the cure was not to count them.

That was only part of it. The log on 9d19e40 showed 14 rounds skipped in a row, and honest leaders' among them. That run was
losing messages, and with 66 seats silent, a round fails if any one honest seat misses the proposal. Nothing ever sent a
proposal again, and a vote was sent again only at the moment that its seat gave up. So waiting longer mended nothing, and each
failure made the next one dearer.

The liar did lead four rounds running there, which its stake alone does not allow. We take it that honest brokers had been
benched for their skipped rounds, and that their turns passed to it. We have not changed that.

We wrote a harsher plan to work against: 30 peers, 66 lying seats, and 5% of all messages lost.

| version | result |
| --- | --- |
| 3ece153 | a minute without a block, at height 3 |
| rounds of a dead leader or an invalid block do not count; a leader repeats its proposal after two skips; votes are sent again without the doubling | the same, at height 25 |
| **the same rounds do not count; votes and the proposal are sent again after a third of the patience, between 330 ms and 1 s** | 60 blocks, and none of the last 40 rounds skipped |

The second row found another loop. A round that a resend had saved took longer than the patience. That raised the estimate of
how long rounds take, which raised the patience, which put off the next resend. And a seat that has voted to skip cannot
certify, so blocks were notarized and not saved. The cure for both is that a resend must land *before* a seat gives up.

We did not fix the gap at 330 ms whatever the patience, since resending is how [a starved federation starved itself](../measurements/speed.md).

## A dead leader, and a paused one

At e3a199e, on a busy machine, the slowest booking took up to 1.3 s with a peer dead and 2.1 s with one paused. A killed peer's
links break, so it is known at once and its rounds get 60 ms. A paused peer is like a machine that has lost power: it must be
waited for. We set each fault beside the times at which the next blocks' receipts came, and found two waits that were too long.

- **Seats waited 495 ms, not 330.** They allow half as long again while batches are still arriving, since that shows a slow
  network. But gatherers cut the next round's batches 200 ms later whatever happens, so batches always were. Only those that
  arrive within the first half of the patience count now.
- **A client waited 500 ms for its gatherer,** then resent only 50 transactions a second until one got through. It now waits
  350 ms, or 1.5 times the usual if that is longer. We first let 128 go at once, from an allowance that refilled with time, and
  the test of a stall failed: 336 resends, where it allows under 100. So the allowance is earned, one resend for each eight
  receipts. In a stall it is spent once, and in an overload it adds an eighth at most.

From `harborline torture --timings --longest 5`, at 200 bookings a second. Each cell has the median and the worst of the slowest
booking in each fault, in seconds. These are whole waits. Before any fault the slowest took 0.22 to 0.26 s.

| commit | peers | faults of each kind | dead | paused | |
| --- | --- | --- | --- | --- | --- |
| 3ece153 | 4 | 6 | 0.68, 1.08 | 0.77, 1.05 | with no priority over other work |
| before 9d90db6, with the allowance that refilled with time | 4 | 6 | 0.42, 0.56 | 0.71, 0.73 | our time limit ended the run before its history was checked |
| 9d90db6 | 16 | 4 | 0.36, 0.60 | 0.61, 0.72 | |
| 9d0255b | 4 | 4 | 0.57, 0.84 | 0.65, 0.69 | |
| 9d0255b | 16 | 2 | worst 0.27 | worst 0.72 | |

Each was built just before its commit was rebased. The machine had three to four times more work than cores throughout. All but
the first run had priority over it, so some of the gain over the first row is that, and not the code. At 4 peers the slowest
bookings of a dead peer mostly came as it *restarted*. We take it that it is heard again before it can lead, and so is waited
for in full.
