# The waitlist and kept dates, raced

Each race ran both commits' release builds in turn, three times each, on a 32-core AMD EPYC VM that did nothing else. Settings were the defaults, and every history that was checked passed. A cell has the three runs in order.
The VM's host had other tenants. "Host" is how long the VM's cores waited for the host's, in seconds summed over a whole run.

## A stall and an overload, against the parent

No overload had been run on real peers with [the waitlist](../decisions/waitlist.md). 05a45378 has that, [kept dates](../decisions/kept-dates.md), and other changes to freight and the archive. ab207fd4 has none of those, so the race does not tell their parts apart.

```text
scripts/gateways steady:2200 stall:1600 overload:2200 --peers 100 --dev-flags='--voters 8 --liars 10 --site-delays' --cores 0-15 --warm-up 4 --usual-seconds 6 --seconds 8
```

The driver of 05a45378 loaded both. We set `OVERLOAD_FACTOR` in `scripts/fleetlib/modes.py` to 5, and had `stall` also sum up the requests that were due from its start until 5 s after its end.
The parent's first run had a busy host, and we stopped it after 190 s. So its overload has no figures, and was not checked.

| case | figure | ab207fd4 | 05a45378 |
| --- | --- | --- | --- |
| | host | 236, 17, 0 | 32, 1, 0 |
| 2,200 a second | booked a second | 2,084, 2,053, 2,070 | 2,061, 2,075, 2,086 |
| | p50, ms | 1,298, 510, 477 | 523, 499, 478 |
| | p99, ms | 2,098, 731, 680 | 747, 718, 693 |
| | cores | 11.1, 12.2, 11.1 | 12.5, 11.7, 11.1 |
| a stall of 8 s at 1,600 a second | requests that had to call again, of about 20,800 | 14,510, 8,894, 8,837 | 0, 0, 0 |
| | p50, s | 9.6, 5.6, 5.5 | 4.6, 4.2, 4.1 |
| | p99, s | 32.0, 11.9, 12.1 | 9.3, 9.0, 9.1 |
| | the slowest, s | 43.3, 14.8, 14.8 | 11.1, 9.7, 10.8 |
| | p99 before, s | 1.19, 0.74, 0.67 | 0.69, 0.68, 0.71 |
| | p99 from 5 s afterwards, s | 23.4, 1.44, 1.30 | 1.22, 1.16, 1.05 |
| 11,000 a second for 8 s, amid 1,100 | booked a second meanwhile | -, 2,675, 4,318 | 2,770, 2,787, 4,905 |
| | refused at first, of about 88,000 | -, 59,611, 22,463 | 51,568, 51,895, 17,196 |
| | never served | -, 101, 0 | 5, 0, 0 |
| | p99 of those served at their first call, s | -, 7.5, 7.2 | **worse in two:** 9.7, 10.0, 6.4 |
| | p99 of those served later, s | -, 51.0, 19.9 | 49.8, 45.1, **27.4** |
| | p99 of the wait for a refusal, s | -, 5.3, 4.1 | **worse:** 6.9, 5.8, 4.4 |
| | all peers' memory at its end, GB | -, 11.6, 11.6 | **worse in two:** 11.6, 11.9, 13.2 |
| | p99 before, s | -, 0.72, 0.67 | 0.76, 1.20, 0.70 |
| | p99 from 5 s afterwards, s | -, 40.2, 1.7 | 38.8, 36.2, 1.1 |

A dash means no figure.

- **The waitlist does for a stall what the simulation said.** No caller was refused, and the slowest was well within twice the stall plus 2 s.
- **A steady load shows no change.** These blocks are small, so kept dates have little to gain here.
- **Neither commit recovers from an overload within 5 s, except in its last run.** Both have two outcomes: about 2,700 booked a second and a tail of 40 s, or over 4,300 and a quick recovery. We do not know what decides between them. The driver shares the peers' cores.
- **We probably guessed the capacity too low.** Peers used 11 to 12.5 of the 16 cores at 2,200 a second, and one overload booked 4,905. Against that rate, the stall was at a third of capacity and the overload at 2.2 times.

## Against 0.2.0

7d14060b also has 49f27094, which changes how a leader checks its backlog and how long a booking waits for a late proof. Each commit ran its own scripts and driver.

```text
scripts/appointments --seconds 10 --extras light day-list
scripts/appointments 15000 --peers 4 --cores 0-11 --seconds 10 --extras
scripts/gateways steady:100 steady:600 --peers 600 --dev-flags='--crew 1 --liars 10 --site-delays' --warm-up 8 --seconds 15
```

| case | figure | 0.2.0 | 7d14060b | wanted |
| --- | --- | --- | --- | --- |
| | host | 105, 52, 5 | 223, 7, 47 | |
| 4 peers, 20 a second | p50, ms | 317, 322, 319 | 146, 150, 150 | 170 |
| | p99, ms | 455, 436, 426 | 360, 395, 307 | |
| 20 plain bookings a second | p50, ms | 120, 121, 112 | 116, 115, 110 | |
| | p99, ms | 217, 218, 216 | **worse:** 220, 225, 219 | |
| 4 peers, 15,000 a second | booked a second | 9,642, 9,680, 9,285 | 11,943, 13,535, 13,595 | **15,000: missed** |
| | p50, ms | 2,081, 2,081, 2,228 | 696, 508, 457 | |
| | p99, ms | 4,325, 4,686, 5,374 | 1,532, 840, 823 | **600: missed** |
| | all peers' CPU a booking, µs | 872, 945, 874 | 771, 709, 709 | |
| | a booking's stored bytes | 334, 331, 335 | 267, 263, 260 | |
| listing a day of 5,000 | the median of five by HTTP, ms | 180, 196, 197 | 140, 130, 126 | |
| | the same from the command line | 201, 202, 257 | 236, 199, 199 | |
| 600 peers, 100 a second | p50, ms | 812, 704, 745 | 879, 633, 680 | **590: missed** |
| | p99, ms | 1,276, 1,055, 1,079 | 1,294, 922, 1,080 | **850: missed** |
| | cores | 20.2, 18.0, 18.5 | **worse:** 21.4, 20.6, 21.3 | |
| 600 peers, 600 a second | booked a second | 633, 557, 599 | **worse:** 551, 570, 548 | **1,000: missed** |
| | requests due in the 15 s that were booked | 8,492, 8,505, 8,543 | 8,546, 8,370, 8,557 | |
| | p50, ms | 2,739, 3,174, 2,719 | 2,625, 2,370, 2,337 | |
| | p99, ms | 8,380, 4,895, 6,567 | 4,423, 3,847, 3,996 | **1,500: missed** |

Among 600 peers, both commits served every request. About 567 a second were there to be booked, so 0.2.0's higher figures include a backlog from the warm-up.

**These figures are worse than [those of 6aa3286a](instalments-and-dense-forms-raced.md#against-020), while 0.2.0's are about the same as in that race.** There, 15,000 a second had a p50 of 381 to 430 ms at 668 to 691 µs a booking. 600 peers at 100 a second had a p50 of 572 to 631 ms and a p99 of 837 to 913 ms, on 19.5 to 19.8 cores.
The waits follow the host's, but even the quiet run is slower than each of those. So a small loss since 6aa3286a is likely. We did not race the two, and do not know which change would have caused it.
