# A shorter path through a large pool

## The problem

Among 600 peers in four sites, [the read index](read-index.md) gave a p50 of 645 to 702 ms at 100 appointments a second, where 590 was wanted. It added 2.5 cores. At 600 a second, with every core busy, waits were longer than with no index.

## The trace

`perf` on all 600 peers put 59% of their time in BLS at 100 a second, and 48% at 600. No other function had much over 2%. The counts of messages showed where the index's part went.

**A leader asked for an index every 50 ms, from when the round before was due.** But an index proves the block of that round, so it is of no use until that block is certified. The longer rounds were, the more indexes were thrown away: 4.8 in each round of 320 ms, with 1,924 messages beside the votes' 2,626.
Its first counts also searched all 134 signatures for the liars' false ones, which is some 40 pairings, and it asked for no other index meanwhile.

What is left of the proof's time is mostly not the index. From a proposal until its block is certified, no index can serve a nonce, and that is half of each round or more. The nonce also makes six hops to the leader and back.

## The index

A leader now first asks as its own round begins, so that the index and the last block's certificate are whole at about the same time. If its proposal is due already, that request goes just ahead of it, and is the round's only one.
Otherwise it asks again every 50 ms, or every 0.4 ms for each member on duty, which is 80 ms among 200.

By arithmetic, for rounds of 200 ms in which an index takes 60 ms and a block 105, a nonce waits this long on average from when it reaches the leader:

| indexes in a round | none | one, well placed | **two** | three | four, as before |
| --- | --- | --- | --- | --- | --- |
| ms | 205 | 130 | **107** | 93 | 96 |

An index's signatures now go through the same tally as votes, which checks them 24 at a time as they come. A member whose vote or signature was false is shunned for both, and is not asked.

## Near proxies and batchers

A booking crosses the link from client to proxy six times, and that from proxy to batcher four times. Both were drawn at random, and among the four sites a random link takes 15 ms each way. The nearest of three takes about 6, and of four about 4.

Clients and members now time their candidates and prefer the nearest. Candidates are still drawn by stake, and whoever fails is still left. The price is that a liar who is quickest everywhere gets up to three or four times its share of clients and members, and keeps them for as long as it does not fail them outright. A member races once in an epoch, so that liar cannot win it back.
A candidate must first prove a nonce, since otherwise each switch would expose a booking to a new liar. That catches liars that fail most requests, and none that waits until it has been chosen.

A client also hedges a nonce after twice the last proof's time, within 400 to 700 ms, where it waited 700. If the late member still answers first, the log was late, and the client goes back to that member.

**A wrong step.** At first every client tried all three proxies after its first proof. That cost nonces to clients that only renew a lease, and to those whose proxy is near already. Five tests that count a client's questions showed it. A client now tries others only after an urgent proof, by a proxy whose round trip is over 15 ms.

## What it gained

In the simulation, `--load --pool 200 --machines 100 --seconds 5 --clients 60 --scale 5 --rates 200,200,200 --liars 10` gave these p50/p99s in ms. The changes above were not raced one by one.

| seed | spell | before | after |
| --- | --- | --- | --- |
| 1 | first | 740/2,563 | 702/**4,541**, with a skipped round |
| 1 | second; third | 487/707; 500/742 | 469/731; 453/**1,033** |
| 2 | first | 1,343/3,958 | 1,441/3,578 |
| 2 | second; third | 503/2,278; 509/767 | 497/717; 481/725 |

So the median gained about 25 ms there, and the p99 nothing that these runs show.

### On real peers

This is `scripts/gateways steady:100 steady:600 --peers 600 --dev-flags='--crew 1 --liars 10 --site-delays' --warm-up 8 --seconds 15`, once for each program, on 30 cores of a Xeon that is slower than the machine of the earlier races. Every history passed `check`.
**Compilers took about a third of the machine during the first program's light load, and a fifth during its heavy one.** So only the counts can be compared, and not the times.

| | before, 100 a second | after | before, 600 a second | after |
| --- | --- | --- | --- | --- |
| the index's messages for each block | 1,924 | 558 | 1,814 | 425 |
| all messages for each block | 6,708 | 4,437 | 14,095 | 10,649 |
| blocks a second | 3.15 | 5.05 | 2.28 | 2.72 |
| the proof of freshness, mean ms | 699 | 268 | 903 | 636 |
| from seal to notarization, mean ms | 400 | 154 | 1,223 | 652 |
| p50; p99, ms | 1,854; 2,773 | 780; 1,361 | 3,308; 6,208 | 2,071; 3,319 |

The second program also [sealed no payload early](instalments.md#light-payloads-are-not-sealed-early). **Neither 590 and 850 ms at 100 a second, nor 1,000 a second, has been shown.**
At 600 a second it used 24 cores, and a seat's vote left 131 ms after the seat had decided, against 16 at 100 a second. That is the two syncs of each of 200 processes on one disk, and their waits for a core.

## Not built

| option | gain, by arithmetic | why not |
| --- | --- | --- |
| Shorter rounds while seats are idle | 25 ms for rounds of 150 ms | A third more of members' fixed cost, which is most of the machine |
| Members send roots straight to the leader | two hops | A leader would hear from 400 members and not 64. A near batcher saves most of the same |
| A member passes an index on unchecked | a pairing for each nonce | A lying batcher could have honest members blamed |
| Only 133 seats check the leader's lot | 2% of all CPU | A false lot would then cost a timeout |
| Find one false signature by a weighted sum | 2% of all CPU | It is cryptography of our own |
| An index that says only that no seat has voted to certify | 60 ms for a quarter of the nonces | A descendant can save that block, so it would need two rounds' seats |

## Tests

`scripts/indexes.rs`, in the simulation, gives each of a seat's rules for signing a test: the leader, the date, the rate, and the heartbeat, with and without `--trust-disk`. Each failed when its own rule was switched off, and no other did.

It also fails every index in seven ways: no signatures, a false one among too few, no answer, a false sum, another root, another round, and an old index. On a network with no chance in it, each of 25 reads must be within a round trip of the same read in a log whose seats are never asked, and that log within a round trip of version 3.
A pool of 90, which has members that are no batchers, tries only the false sum.
