# A thousand peers on one machine made thin blocks

## The problem

1,000 peers on a 32-core AMD EPYC VM committed under 1,200 bookings a second, whatever was offered (e3b8046, 20 million keys). Of 29 busy cores, pairings took 7.0 and
transactions' signatures 6.1. An idle federation showed what a block costs before it holds anything: 4.9 cores at 1.2 blocks a second. Overloaded, it still made three a second.

## What was raced

Each row is one run with 2 million keys, offered 3,000 a second for 20 s after 20 s at a lower rate. So only large gaps mean anything. Every history passed `check`.
The rows between the first two and the last were settings of a throwaway build, and the host was busier during the three that are marked *.

| | committed a second | failed | blocks a second |
| --- | --- | --- | --- |
| eight clients, not two | 1,351 | 18,500 | 1.9 |
| the load on cores of its own, as in every row below | 1,321 | 25,975 | 1.7 |
| batches wait 80 ms to be checked together, not 10, and freed memory is kept for 10 s | 1,378 | 24,836 | 2.5 |
| that wait, and four gatherers to start with * | 1,025 | 29,201 | 1.4 |
| a patience of at least 1 s, not 330 ms * | 1,894 | 9,203 | 1.3 |
| all four of those changes * | 2,311 | 5,062 | 1.8 |
| **patience and the wait both follow how late rounds run** (9d5eacb), twice | 2,622 and 2,818 | 3,065 and 0 | 1.9 and 2.2 |

Our first guess was the load: its two threads shared the cores with thousands, and took up to a second to verify a receipt. A core of its own cured that, and left the rate where it was.
Our second was that signatures were checked too few at a time, and alone that did nothing either.

Patience did. A leader waits three-fifths of it for batches, which was 200 ms, and a busy round took twice that. Our reading is that it then proposed what it had, the thin block cost
all its pairings, and the batches left out went to the next committee to be checked again. We did not count those batches.

## The choice

A fixed second would be paid for every silent leader on a healthy network. So a member keeps the *lag*, which is how far busy rounds have lately run over 200 ms. Its least patience grows by
twice that, and batches wait a quarter of it longer. With no lag nothing changes. Liars can be late on purpose, so at most 330 ms of lag counts. What they can gain by it was not measured.

## What is left

The last run above had a p99 of 1.83 s. With 20 million keys and 3,100 offered, 2f56efd commits 2,740 to 2,880 a second at a p99 of 3.3 s at best, so [the target is missed](../measurements/earlier-performance.md).
Signatures now take 8.2 cores, pairings 3.4, and clearing pages 1.7. Three runs that saw 91,000 to 142,000 handshakes were also slow, and we think that was the next pool linking up.

Not built, since by arithmetic or the profile each saves under 3%: checking the leader's lot at only 133 seats, sparing members off duty a notarization, and publishing a seat's status less often.
The second was done later (5ab1615), for the sake of the count of messages, whose growth from 500 peers to 2,000 fell only from 10.8% to 10.4%. The patience has [changed since](leaders.md), too.
