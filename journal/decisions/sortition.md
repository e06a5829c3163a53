# Choosing the committee

## The problem

200 seats must stand for 200,000 peers, be checkable by a client, and not make every peer follow every block.

| option | figures | |
| --- | --- | --- |
| private self-selection, as in Algorand | With an expected size of 200, two disjoint quorums appear once in 370,000 rounds with no liars at all: about once a day | no |
| a public draw from all peers, each round | Every new seat needs the window and 200 new links first. From the prototypes' unit costs: 20 GB/s and 510 cores at the peak | no |
| **a pool for the epoch, a committee for the round** | At most 1,000 peers follow the state: 11 GB/s and 350 cores | chosen |

The price of a public draw is that an attacker knows whom to flood. `docs/threats.md` says so.

## Equal parts, not independent draws

The stake is laid on a line and cut into 200 parts, and each seat's crew is drawn from its own part. The number of bad
seats is then a sum of 200 independent trials with unequal odds, which has a thinner tail than the binomial with the same
mean. Four equal brokers get exactly 50 seats each, so one of them can always be lost. With independent draws it would
hold 67 or more in 1 round of 230.

| bad share of the stake | 10% | 15% | 20% | 25% | 30% |
| --- | --- | --- | --- | --- | --- |
| chance of 67 bad seats in a round, at worst | 1.5e-19 | 5.7e-11 | 5.3e-6 | 4.4e-3 | 0.16 |

**So the margin in a large federation is about 15% of the stake, not a third.**

## A peer's share should not be luck either

At first each of a broker's seats went to one of its voters by lot. With four brokers of two peers, and one dead in each of two,
the dead then held 67 seats in 1 round of 2,300, and [the log stopped for good](../testing/torture.md).

| how a broker's stretch is shared | |
| --- | --- |
| each seat by lot | 49 of 3,000 such runs stopped within 28 blocks |
| its voters side by side along all of it | No luck. But among 300 peers most seats kept their holder from round to round, which a test of the draw caught |
| **each has as much as is worth whole seats, and the rest goes by lot** | None of 3,000 stopped. Where peers are due under a seat each, the draw is as it was |

Each voter's expected share is the same in all three, and seats are still drawn independently, so the table above is still a bound.
The price is that a federation of 200 peers or fewer may now have much the same committee in every round, as one with a peer for each broker always had.

## Leaders take turns

The design drew the leader at random each round. With four peers and one dead, that gives two dead leaders in a row
once in 16 rounds and three once in 64, and each costs a timeout. So the lead moves 77 seats along the line each round.
77 shares no factor with 200, so every seat leads once in 200 rounds, and leadership follows stake exactly. It is also
near 200 divided by the square of the golden ratio, so consecutive leaders are far apart, and a broker with under 38%
of the stake never leads twice running. Who holds the seat is still drawn, and the order of the line changes each epoch.

The same order lists the pool's members, so that the first few, who gather transactions, are of different brokers.

## The next pool is drawn at the epoch's midpoint

Half an epoch is time enough to fetch the roster and the state. Every header from there on names the next pool, and so
the closing one does. Brokers whose leaders were skipped lose the right to lead in it, worst first, up to a third of
the stake. The cap matters: without it, whoever can flood honest leaders would end up leading every round.
