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

The first two rounds' misses came and went with no regard to shape, and that code had [stalls](../measurements/stalls.md) enough to explain them. In the third round's first turn the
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

Every race had exactly its winners, no racer failed, and every sum was right. **Overload misses on this machine**: [memory](../measurements/memory.md) is not flat, and latency is not back in 5 s.
On the Xeon, 5da2f89 offered 45,000/s with ten clients gave 20,469/s, at least 17,719 in each 10 s, and a p99 under 1 s from the fourth second after, in one run. We have no profile of the slow recovery,
and did not run an older commit's overload on this machine.

**Why a racer failed.** The third round kept no reasons, so we tried to repeat it by pausing all the peers, or half. One pause of 1 s gave the background a p99 of 1.5 s, like that round's noisy turn,
so a run of 15 s has the p99 of its worst stall. Single pauses of up to 2.5 s failed nothing. Three of 1 s failed 778 operations, though no racer, and those were due *after* the last pause. A backlog
is late, so it cuts the client's window, and the client took the queue behind it for overload. It now refuses early only while more come than end (5da2f89). In the model in `admission.rs`
a stall of 6 s cost 269 refusals, and now costs none. That is the only way that we found to fail at half of capacity, but we cannot show that it is what happened then.

## Why overload grew, and what bounds it now

These are on the Xeon, whose other cores and disk were busy with builds. "Narrow" is a throwaway build that checks signatures as a processor without IFMA does. It showed the EPYC's symptoms,
and held 15,000/s for a minute. The usual build held 21,000/s at a p99 of 1.6 s (81585bd), and in the same minute failed at 18,000/s on cores that others were using. A heap profile and a log of each client's window found three causes.

**The aim followed its own queue.** A window aims at four times the quickest recent write, and in overload the quickest has queued too. Blocks grew from 0.5 s to 0.8 s in a minute, and all that a peer keeps by the block
grew with them. That is why a shorter aim had done nothing. A client that goes on refusing a fifth of its work is now *swamped*, and keeps 0.9 s of work in the federation, reckoned at its best recent rate.

**A seat that fell behind never caught up.** It went on checking batches that certified blocks had taken without it. One held 119 MB of them, and still had 61 MB when the load had gone. A job now looks
at the last certified state when it starts, and skips their signatures (1360264). The peer that was largest in the next run held at most 21 MB.

**The client's own queues were bounded only by age.** One that was half a second old took no more, but by then it held seconds of work. A swamped client's queues hold half of what it may run (84b529d).

Each row is one run, at a higher priority unless it says otherwise.

| | offered | goodput, and its worst 10 s | largest peer in each 10 s, MB | p99 under 1 s for good, from this second after |
| --- | --- | --- | --- | --- |
| narrow, 7149325 | 45,000 | 15,577, 13,567 | 301 480 672 685 710 734 | 13th |
| narrow, with spent batches skipped | 45,000 | 15,992, 14,761 | 307 434 509 581 650 687 | 8th |
| narrow, and an aim of 0.5 s when swamped | 45,000 | 12,765, **10,806** | 264 321 327 324 295 292 | 3rd |
| narrow, 0.5 s of the best rate, reads giving way, smaller pages | 45,000 | 16,116, 15,288 | 223 314 348 380 390 409 | 7th |
| 81585bd: only if a write has ever taken under 150 ms | 63,000 | 19,648, 16,263 | 358 505 533 554 550 565 | 7th |
| queues bounded, and 0.5 s, with no priority | 60,000 | 16,880, 16,263 | 229 276 311 305 323 327 | 2nd |
| 0.7 s | 63,000 | 18,064, 16,254 | 274 356 353 348 335 350 | 3rd |

Short blocks cost goodput, so we took 0.9 s. What went wrong on the way:

- **Plain reads took all that writes gave up**, we suppose, since the keepers were then quick and three times as many reads got through. So they give way while writes are swamped.
- **Cutting the window itself** left a client stuck at a third of its load in the model, after a stall that left the federation slower. The bound now lies over the window, and lapses after two minutes.
- **Loosening the bound when the rate fell** undid it: one client's rate is too noisy. A peer grew to 631 MB.
- **A quick write was no sign of a small federation.** Eight of twelve clients that started in a flood never saw one. Only a pool of at most 32 is bounded now, since a large one's rounds are long whatever is in them.
  So nothing has changed for a large federation, and its overload is bounded only by the caps on blocks and queues.

### With 0.9 s

None of these runs had a quiet machine. The first three are a build from just before 84b529d with the same client, and the rest are 84b529d.
The first two had a higher priority, ran side by side, and had their histories unchecked. At their 41st second both stalled at once with cores idle, while a federation of 300 peers shared the disk.
The others had no priority, at a load of 110 to 320 on 32 cores, and every history passed `check`.

| offered | goodput in each 10 s | largest peer in each 10 s, MB | p99 under 1 s for good, from this second after |
| --- | --- | --- | --- |
| 63,000 | 20,761 18,823 18,999 17,168 **3,120 2,442** | 262 341 358 386 360 357 | **never** |
| 45,000, narrow | 16,875 17,630 16,013 14,790 **3,766 2,430** | 215 317 354 379 374 361 | **never** |
| 63,000 | **11,000 11,894 14,738 11,500 3,881 6,680** | 170 241 286 334 304 282 | 2nd |
| 63,000 | 18,474 20,196 22,000 **11,393 10,544** 17,556 | 274 437 474 465 442 429 | **never** |
| 63,000 | **7,279 7,067 8,505 6,635 5,902 5,460** | 131 170 190 194 200 208 | **never** |
| 24,000 | 12,488 10,152 9,562 12,280 14,232 15,204 | **165 213 217 246 284 326** | 2nd |
| 24,000 | 14,453 13,573 10,584 **6,177** 13,424 8,546 | 215 277 285 276 280 282 | 2nd |

In the fourth and fifth, another federation beside it could not hold the calm rate of 10,500/s either. In the sixth, memory rose with the goodput.

Races beside the two earlier runs at 63,000, with priority, had exactly their winners and answers within 0.47 s. The background's p99 rose by 10%, 20% and 25% (81585bd), and by 17%, 23% and **52%** (0.7 s), for the three shapes.
With no priority the background was itself overloaded: seven of nine runs **missed**, and in one a race gave out only 10 of its 32 slots. Wins in 200 races were even over a background of 4,000/s
(chi-squared 517, p = 0.28, though some racers were refused), and **not** over one of 10,500/s that could not be held (839). The counter's sum was right in all five runs, and the slowest took 3.1, 3.2, 4.9, 5.1 and 14.9 s.

Below capacity nothing shows a loss. With priority, 4 peers committed 30,289 and 30,354 a second at a p99 of 0.41 and 0.42 s (81585bd). 16 committed 14,127 at 0.37 s, and 14,217 at 0.37 s with 0.7 s.

### On a quieter machine

These are c764918 at a higher priority on 12 cores, with capacity taken as 21,000/s from 81585bd. Other work had the other 20 cores and the disk, and more of it in the later runs. Every history passed `check`.

| goodput in each 10 s, of 63,000/s | largest peer in each 10 s, MB | p99 under 1 s from this second after | the background's p99 rose, in the three shapes of race | slowest racer |
| --- | --- | --- | --- | --- |
| 20,974 21,279 18,897 18,698 19,146 17,172 | 259 361 410 416 394 409 | 3rd | 2%, -3%, -2% | 0.30 s |
| 22,852 24,591 22,608 17,619 18,356 **16,214** | 290 397 443 451 437 433 | 2nd | 9%, 7%, 5% | 0.36 s |
| 21,562 20,069 18,341 17,955 **15,956 15,037** | 262 361 421 414 397 379 | 2nd | 7%, 2%, 1% | 0.34 s |

Every race had exactly its winners. Over 200 races the wins were even (chi-squared 501 on 499, p = 0.47), and the counter's sum was right after 3.2 s.

With nothing else running but a second such federation on other cores, 29e9fa5 held 23,400/s for a minute, and not 28,080. So the first two runs below offered only 2.7 times its capacity.

| offered | goodput in each 10 s | largest peer in each 10 s, MB | p99 under 1 s for good, from this second after |
| --- | --- | --- | --- |
| 63,000 | 27,921 24,479 22,890 20,424 21,204 21,835 | 326 454 486 502 493 505 | 2nd |
| 63,000 | 29,347 25,330 23,726 20,438 **18,340 18,054** | 341 472 498 516 509 485 | **13th**, after three seconds at up to 1.4 s |
| 70,200 | 26,967 25,133 22,275 22,190 20,795 **18,308** | 320 454 472 500 518 498 | **14th** |

Four more filled the disk, and one outran the two minutes that we gave it. Goodput falls through every run. We suppose that is the store filling, since a ladder's rate is also higher when it is shorter.

## The window

1,280,000 bookings in 64 blocks take 30.7 MB, and the worst transactions that the limits allow take 61.9 MB of a cap of 62.5 (`protocol`'s `tests/ledger/window.rs`).
