# Monday morning: races, a hot counter and overload

`scripts/monday` repeats all of this. The 16 peers and the load shared 12 cores, with a second such federation on 12 others, and the background
ran at half of the highest rate that held for 15 s. Every history passed `check`.

| round | commit | machine | highest rate |
| --- | --- | --- | --- |
| first | before 98e1d91 | a quiet AMD EPYC without AVX-512 | 10,000/s |
| second | after it | the same | 11,458/s |
| third | e1b0c0f, and 203412b where it says so | an Intel Xeon that others were compiling on, so we ran at a higher priority | 20,000/s; 23,000/s did not hold |

The third round gave `bench` ten clients. Its own choice was then one thread for 6,000 operations a second, and beside 16 busy peers a thread gets a third of a core:
so it failed at 15,000/s in one run, and held 18,000/s in the next. A ladder beside a federation of 300 peers found 8,841/s, which says nothing.

## Offers against plain retries

500 brokers want the same 32 slots in the same order. One run each, and in the third round with no priority:

| | round | blocks with a winner | transactions sent | slowest answer | background's p99 |
| --- | --- | --- | --- | --- | --- |
| **offers** | first | 1 | 500 | 0.41 s | 0.35 s |
| | third | 1 | 500 | 0.52 s | 0.73 s |
| plain retries | first | 32 | 14,379 | 6.98 s | 0.61 s |
| | third | 32 | 10,526 | 7.47 s | 0.96 s |

With retries everyone wants the same best free slot, so a block hands out one. An offer names them all, and the seats go down its list.

## A race every second

Each run has 15 races, and is compared with the same background alone. All 405 races had exactly 32 winners, or 1. The background's p99 may rise by a
quarter, and the bold runs miss that.

| shape | change in the background's p99, first round | second | third | slowest answers in the third |
| --- | --- | --- | --- | --- |
| one ranked list | +16%, +5%, **+143%** | +4%, -13%, -10% | **+30%**, +2%, +5% | **never**, 0.33 s, 0.34 s |
| overlapping lists | **+58%**, **+30%**, **+36%** | +4%, +1%, -21% | -69%, -1%, -2% | 0.36 s, 0.32 s, 0.30 s |
| one slot | **+50%**, +1%, **+61%** | **+65%**, -15%, **+56%** | -70%, 0%, +5% | 0.32 s, 0.32 s, 0.34 s |

The first two rounds' misses came and went with no regard to shape, and that code had [stalls](stalls.md) enough to explain them. In the third round's first turn the
background alone had a p99 of 1,073 ms, against 315 and 309 in the others, and in the run after it at least one racer failed. Builds and another federation
shared the machine and its disk then, which we suppose was why.

## Fairness

In 200 races, the 6,400 wins were spread over 500 brokers with a chi-squared of 508 on 499 degrees of freedom (p = 0.38) in the first round, and 523 (p = 0.22) in the
third (203412b). A federation of 300 peers shared the machine with that run, and at least one racer failed. One more run, with no priority on a machine whose load
was over 200, **missed**: racers failed, only 5,257 slots were won, and chi-squared was 1,239. So we have not shown that wins are even in overload.

That test is weaker than it looks: the trace shuffles who starts first, so first come, first served would pass too. By fifths of the order
of starting, the first round's wins were 1,603, 1,456, 1,271, 1,080 and 990. The lottery orders one block, and we suppose that a race which straddles two goes
to those in the first. So being early can be worth something. The third round's were 1,231, 1,311, 1,335, 1,302 and 1,221.

## A hot counter

16 brokers added to one counter at once, three times a run. The sums were right, and the slowest took 3.3 s and 3.7 s in the first two rounds. In the third it took
11.3 s with no priority, on a machine whose load was over 200, and 3.4 s with it (203412b).

## Overload

Three times a rate for a minute, with the load still on the peers' cores. No operation ended as unknown. Goodput is to stay above 80% of that rate.

| round | rate | goodput | in each 10 s | largest peer in each 10 s, MB |
| --- | --- | --- | --- | --- |
| first | 10,000 | 7,962/s, **79.6%** | 9,053 8,442 **7,851 7,978 7,871 6,576** | 202 287 342 424 460 468 |
| second | 11,458 | 9,640/s, 84% | 12,820 12,190 9,687 9,542 **6,480 7,120** | 263 359 432 454 459 453 |
| third | 20,000 | 16,032/s, 80.2% | 17,357 18,374 16,611 **15,914 14,129 13,807** | 310 459 566 614 660 668 |
| third | 16,000 | 17,725/s, 111% | 21,778 20,187 17,479 16,989 15,252 14,662 | 380 537 668 698 746 716 |

Each second's p99 was under 1 s from the third second after, and in the third round back at about 0.33 s from the fourth. Memory grows for 40 s before it is flat.

**Why it sags.** Mostly because capacity does. An empty store has nothing to fold, and in 15 s it has hardly begun. Over a minute of overload the keepers' workers went from 4%
of the cores to 17%, and the rate fell with the share left for the rest. At a steady 6,000/s with no overload, folds and flushes likewise went from nothing to 1.1 cores in 45 s.
So the rate that holds for 15 s is not one that holds for a minute: 16,000/s did not, in our one run of it, though that was the noisy turn above. Against 16,000/s the
worst 10 s had 92%. Against 20,000/s they had 69%, which misses. We did not find the highest rate that holds for a minute.

**Later, on the Xeon.** A ladder of 60 s runs on 12 cores held 15,000/s at a p99 of 0.43 s, and not 16,500/s (2297486). Each row offers 45,000/s, and is one run.

| | goodput, and its worst 10 s | largest peer in each 10 s, MB | p99 under 1 s from this second after |
| --- | --- | --- | --- |
| 2297486 | 20,314/s, 16,733 | 396 678 883 1,003 1,166 1,176 | 7th |
| the same | 19,994/s, 14,914 | 381 672 858 1,021 1,188 1,283 | 5th |
| only the archivist gives way (b86d2f4) | 21,548/s, 18,783 | 360 585 732 886 897 977 | 4th |
| the same, for two minutes | 23,246/s, 17,267 | 369 549 758 919 971 1,029, and then 1,050 to 1,188 | 10th |
| with an aim of 0.6 s for writes (never committed) | 20,252/s, 18,810 | 291 483 673 835 894 1,018 | 5th |
| **folds checked as soon as batches (0ca16cc)** | 21,569/s, 19,158 | 353 532 727 873 901 921 | 4th |
| both (never committed) | 18,920/s, 15,708 | 304 507 676 805 859 1,031 | 7th |

Goodput is now well above the aim. **Memory is not flat**: it grows for 40 s or more before it levels off. By our reading, a keeper holds the last 64 blocks and those that
are not yet folded or stored, and here every peer keeps every shard. We expected a shorter aim to halve blocks, and memory with them. It did nothing, so that reading is at best incomplete.

**Reads squeezed out writes.** A client has one window for reads and one for writes, and both aimed at 1.25 s. But a write begins with a read, so a queue at the keepers that was
fine for reads was too long for writes, and only the writes' window shrank. With two clients and a third of the cores taken by others, bookings fell from 16,200/s
to 2,000/s while plain reads stayed at 9,000/s, nearly all that were offered. Reads now aim at 200 ms. In the model in `admission.rs`, writes got 30% of the keepers' answers before
and get 97% now, so in overload it is plain reads that are refused first. With twelve clients on real peers the change gave 19,392/s against 18,693/s, which may be noise.

**A wrong guess.** A twelfth of the transactions were resent in overload, and many reads were asked twice, so we had a client do neither while it was refusing work. Resends fell tenfold and the peers' CPU
for a commit did not move. We suppose that most had their receipts already, waiting in the client's own queue. That code was never landed.

**The load was late too.** `bench` dealt its trace half a second ahead, and an overloaded client came for more less often than that. The whole trace slipped by up to 13 s, which looked like a slow recovery.

**Signatures.** Between the first two rounds, a profile gave nearly half of a peer's time to checking signatures. The library that is three times quicker than zebra with AVX-512
IFMA is far slower without it. That had left 16 peers no better than the baseline, and cut 300 peers from its 1,600/s to
600/s. Such processors now check batches with zebra, and one test holds both libraries to the same verdicts. 300 peers then held 1,600/s again
for 15 s, though at a p99 of 1.6 s against the baseline's 1.2 s. 4 peers held 27,000/s, the most that was tried.

## All of it again, on a quiet machine

479ff7e ran three times on a 32-core AMD EPYC VM that did nothing else, with two federations on 12 cores each and `bench` choosing its clients. Ladders of 15 s and of 60 s both
held 15,950/s and not 17,400. Every history passed `check`.

| | first | second | third |
| --- | --- | --- | --- |
| the background alone, p99 in ms | 307 | 307 | 305 |
| one ranked list: slowest answer in ms, and the background's p99 | 352, +9% | 356, +13% | 362, +13% |
| overlapping lists | 354, +12% | 338, +8% | 342, +8% |
| one slot | 344, +9% | 307, +4% | 324, +6% |
| 200 races: chi-squared on 499, and p | 492, 0.58 | 521, 0.24 | 483, 0.68 |
| the counter's slowest, in s | 3.3 | 3.3 | 3.3 |
| slowest answer with offers, and with plain retries, in s | 0.37, 6.4 | 0.25, 6.4 | 0.25, 6.4 |
| overload: goodput, and its worst 10 s | 90%, **78%** | 99%, 86% | 90%, 84% |
| the largest peer in each 10 s, MB | **251 499 657 709 711 786** | **267 487 638 692 736 804** | **283 507 584 640 734 764** |
| p99 under 1 s for good, from this second after | **17th** | **14th** | **20th** |

Every race had exactly its winners, no racer failed, and every sum was right. **Overload misses on this machine**: [memory](memory.md) is not flat, and latency is not back in 5 s.
On the Xeon, 5da2f89 offered 45,000/s with ten clients gave 20,469/s, at least 17,719 in each 10 s, and a p99 under 1 s from the fourth second after, in one run. We have no profile of the slow recovery,
and did not run an older commit's overload on this machine.

**Why a racer failed.** The third round kept no reasons, so we tried to repeat it by pausing all the peers, or half. One pause of 1 s gave the background a p99 of 1.5 s, like that round's noisy turn,
so a run of 15 s has the p99 of its worst stall. Single pauses of up to 2.5 s failed nothing. Three of 1 s failed 778 operations, though no racer, and those were due *after* the last pause. A backlog
is late, so it cuts the client's window, and the client took the queue behind it for overload. It now refuses early only while more come than end (5da2f89). In the model in `admission.rs`
a stall of 6 s cost 269 refusals, and now costs none. That is the only way that we found to fail at half of capacity, but we cannot show that it is what happened then.

## The window

1,280,000 bookings in 64 blocks take 30.7 MB, and the worst transactions that the limits allow take 61.9 MB of a cap of 62.5 (`protocol`'s `tests/ledger/window.rs`).
