# Monday morning: races, a hot counter and overload

`scripts/monday` repeats all of this. The 16 peers and the load shared 12 cores of a quiet AMD EPYC without AVX-512, with a second such
federation on 12 others. Every history passed `check`. There were two rounds, before and after the fix under "Overload": the highest
rate that held was 10,000/s and then 11,458/s, and the background ran at half of it.

## Offers against plain retries

500 brokers want the same 32 slots in the same order. One run each, in the first round:

| | blocks with a winner | transactions sent | slowest answer | background's p99 |
| --- | --- | --- | --- | --- |
| **offers** | 1 | 500 | 0.41 s | 0.35 s |
| plain retries | 32 | 14,379 | 6.98 s | 0.61 s |

With retries everyone wants the same best free slot, so a block hands out one. An offer names them all, and the seats go down its list.

## A race every second

Each run has 15 races, and is compared with the same background alone. All 270 races had exactly 32 winners, or 1.

| shape | slowest answer in six runs | change in the background's p99, first round | second round |
| --- | --- | --- | --- |
| one ranked list | 0.93 s | +16%, +5%, **+143%** | +4%, -13%, -10% |
| overlapping lists | 0.62 s | **+58%**, **+30%**, **+36%** | +4%, +1%, -21% |
| one slot | 0.96 s | **+50%**, +1%, **+61%** | **+65%**, -15%, **+56%** |

The target is a rise of at most a quarter, and the bold runs miss it. We have not shown that it holds for one slot, nor found why.
The background alone had a p99 of 0.33 to 0.84 s in seven runs, so one slow block in 15 s may be all that these figures see. Longer runs would tell.

## Fairness

In 200 races, the 6,400 wins were spread over 500 brokers with a chi-squared of 508 on 499 degrees of freedom (p = 0.38; first round).

That test is weaker than it looks: the trace shuffles who starts first, so first come, first served would pass too. By fifths of the order
of starting, the wins were 1,603, 1,456, 1,271, 1,080 and 990. The lottery orders one block, and we suppose that a race which straddles two goes
to those in the first. So being early is worth something, though the last fifth still won 15% where 20% is even.

## A hot counter

16 brokers added to one counter at once, three times a run. The sums were right, and the slowest took 3.3 s and 3.7 s.

## Overload

Three times the highest rate for a minute, with the load still on the peers' cores. No operation ended as unknown.

| round | goodput | in each 10 s | largest peer in each 10 s, MB |
| --- | --- | --- | --- |
| first | 7,962/s, 79.6%: a miss | 9,053 8,442 7,851 7,978 7,871 6,576 | 202 287 342 424 460 468 |
| second | 9,640/s, 84% | 12,820 12,190 9,687 9,542 6,480 7,120 | 263 359 432 454 459 453 |

Both times each second's p99 was under 0.9 s from the third second after. Memory grows for half a minute before
it is flat. Goodput sags, to about 60% in the last 20 s, and we have not found why: a longer overload would probably miss the 80%.

**The fix.** A profile gave nearly half of a peer's time to checking signatures. The library that is three times quicker than zebra with AVX-512
IFMA is far slower without it. That had left 16 peers no better than the baseline, and cut 300 peers from its 1,600/s to
600/s. Such processors now check batches with zebra, and one test holds both libraries to the same verdicts. 300 peers then held 1,600/s again
for 15 s, though at a p99 of 1.6 s against the baseline's 1.2 s. 4 peers held 27,000/s, the most that was tried.
