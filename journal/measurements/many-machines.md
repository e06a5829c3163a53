# What thousands of peers did that hundreds did not

The rung of 50 is a fifth of the goal: 3,840 peers of 3,000 brokers on 48 two-core VMs, in four sites 20 to 70 ms apart, with
100 million keys and a tenth of the stake lying. It has the goal's 80 peers to a machine, but five times its seats to a machine.
Each row is one run of 30 to 36 s, so only large gaps mean anything. In all of them over 1% of bookings were refused, so no p99 is finite.

| after | offered | committed | p50 | rounds skipped | connections a machine |
| --- | --- | --- | --- | --- | --- |
| 4b1a444, and the first form of 1 | 2,000/s | 1,110/s | over half refused on one load machine | 6% | not counted |
| 2, and a restart of every peer | 4,000/s | 990/s, with pauses of up to 19 s | over half refused | 30% | |
| the same | 1,500/s | 800/s | 8.7 s | 29% | 57,700 |
| 3 and 4 | 3,000/s | 2,390/s | 2.1 s | 15% | 4,500 |
| 5 | 3,000/s | 2,400/s, twice | 1.9 s, and 2.0 to 2.4 s | 25% in the first | 4,700 |
| 6, with churn and one machine lost | 3,000/s | 2,600/s | 1.9 s | 15% | 5,100 |

## 1. Liars shrank the client's window (996e9cb)

On ten machines, 6,000 a second was held for 32 s and then 649 bookings were refused. A client cut its window whenever two gatherers
said "busy" of one transaction. Among 4 gatherers that is more than can be lying. Among 256 it is every day. It now takes over a third of them.

## 2. Eighty peers checked each certificate at the same moment (1da31fa)

The machines were only 55% busy, yet a block that takes 3 ms to decide took up to 250 ms. Every peer outside the pool checked each header as it
was fed, which is 100 ms of pairings on each machine, just as the next round's seats need the cores.

| | checks a block, for one peer | |
| --- | --- | --- |
| check each as it comes | 1 | what we had |
| do that at a low priority | 1 | Not built. A read waits for its keeper's newest header, so reads would wait for every seat |
| check only the newest, which vouches for the rest | about 0.2 | Not built. The peer would store, and serve, votes that no one had checked |
| **hold them until someone asks, or for about a second, and check them together** | about 0.6, and spread over time | A read that finds some waiting pays 1 to 3 ms |

Pairings on a machine's node threads fell from 0.25 of a core to 0.15. We had turned this down twice by arithmetic, since it saves under half.
The arithmetic was right, and missed that the work came all at once.

## 3. A slow log was swamped by those who asked why (28ba8ce)

The next run was far worse, and we blamed the archive, whose snapshots had just begun. Counting showed otherwise: 720 connections for each
peer, and 150 new ones a second on each machine *during pauses*. A peer that heard nothing for 1.8 s asked another member every 400 ms, and each
was a handshake. Every peer also fetched each new roster from a stranger, in the same 50 ms. A peer outside the pool now keeps to its feeder and three others, seven
times in eight, and asks less often the longer the pause. We had fixed the same fault in the seats [before](speed.md), and had not looked further.

## 4. There is always a spoiled vote (28ba8ce)

"Add up first and check once" assumes that spoiling is rare. With 20 lying seats nearly every collector met some, and began its search only when a quorum
had come. It now checks two dozen votes at a time as they arrive. The quickest of the three collectors then usually ended 30 to 150 ms after
the seats had decided, but the slowest still took a second or more.

## 5. Priorities (28ba8ce): no gain that we could see

Checking the next round's batches now ranks below deciding this one, and runs on threads that give way. Clients resend after the mean wait and three
spreads, and not half as much again. Neither moved the result. Worse, threads that gave way fell behind in [an overload](../decisions/races.md), and so did folds that
ranked below batches. b86d2f4 and 0ca16cc undid those parts.

## 6. The leader heard from each seat sixteen times (91122de)

Counters by kind of message showed 3,400 a block for leading, where we expected 600. Seats told the *next* round's leader what they held as each batch was
checked. That had been [kept on an argument](speed.md) and without evidence, in 9676c7d. Without it, and with 60 ms between words, there are 1,250.

## What was left

With every member logging, a round of about 550 ms was 200 for the leader to see a quorum hold its batches, 30 to 400 for its proposal to arrive, 80 to decide and 100 to
notarize. The network alone would take 35 ms for each step. The rest is waiting for a core, or behind bulk in the machine's one tunnel: batches and
folds were 5 to 8 MB a block from each machine, about twice what the bookings need, because a batch that misses its round goes to the next crew as well.

## Changes that no machines could be had to try

After those runs the cluster was given back, and no other could be started. These four follow from the logs above, and **none has been measured at that scale**.

- Keepers wait half a fold period before stepping in for a slow one, and seats in a large committee wait longer before asking the leader for a batch (2a5c403).
- A fold goes to its seats a few at a time, and is aimed at a later round (3d84c95). It was to be raced against sending it at once.
- The next leader gets a block's changes from three seats (b7c8360). About one leader in five had waited 100 ms or more for its crewmate.
- Patience grows with the time that rounds have lately taken (9d5eacb), which doubled the rate of 1,000 peers on one machine.

The design that we would race next is a crew of one, which is a setting. It has no second crew to send a late batch to, and no changes to pass on. Its price
is that a committee then stays for a whole epoch, so an attacker has minutes to flood it and not a moment.

## One command for each machine

Those runs were driven by hand, a step at a time, and idle machines cost as much as busy ones. `scripts/fleet run` now does it all.

- **Machines pass each other only data.** Each serves a folder, and a fetch waits until the file is there, which is all the coordination that a run needs.
- **The phases share one trace.** A `bench` for each phase would begin each with cold clients, and leave a gap in which a backlog drains unseen.
  The price is one verdict for the whole run, and no figures until its end.
- **Each machine writes its trace while it founds.** One machine's share of founding 3,000 peers on 88 took 9.8 s on two cores.
- **A role is sampled every 10 s**, since a long phase sees several pools. Taking it once would count most members as other peers.
- **A block counts when it is first seen.** We first went by its date, and one rehearsal with liars then showed no block in 6 s of bookings.
  Seats accept a date that is 10 s ahead, and every later block is dated after it.

It was rehearsed on one machine, with 4 and with 88 loopback addresses for hosts, and with one host killed under load.
