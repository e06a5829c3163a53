# Release 0.3.0, raced

Each race ran both commits' release builds in turn, three times each, on a 32-core AMD EPYC VM that did nothing else. Both sides of a round had the same seed. Settings were the defaults, and every history passed `check`.
A cell has the three runs in order. A figure in bold is worse than the other side's on that seed, and a dash means that the script gave none. Stages are means.
The VM's host had other tenants. "Host" is how long the VM's cores waited for the host's, in seconds summed over all of a run's commands.

## The last changes, against 5e155e28

78d1ac0b adds [a last index](../decisions/a-last-index.md), [new rules for when to come back](../decisions/the-second-overload.md) and [cheaper deciding](a-bookings-cost-and-its-floor.md), among other changes. The race does not tell their parts apart.
The scripts and the driver of 78d1ac0b loaded both, by `--driver` and `--program`. The seeds were 8100, 8200 and 8300.

```text
scripts/gateways steady:100 --peers 600 --dev-flags='--crew 1 --liars 10 --site-delays' --warm-up 8 --seconds 15
scripts/appointments 15000 --peers 4 --cores 0-11 --seconds 10 --extras
scripts/gateways overload:2200 --times 5 --peers 100 --dev-flags='--voters 8 --liars 10 --site-delays' --cores 0-15 --warm-up 4 --usual-seconds 6 --seconds 8
```

| case | figure | 5e155e28 | 78d1ac0b |
| --- | --- | --- | --- |
| | host | 7, 8, 7 | 28, 72, 50 |
| 600 peers, 100 a second | p50, ms | 618, 605, 661 | **726, 665, 758** |
| | p99, ms | 915, 1,169, 949 | **1,080**, 969, **1,135** |
| | cores | 20.3, 20.7, 21.4 | **21.9, 21.0, 22.2** |
| | messages a booking | 242, 249, 234 | **243**, 247, **237** |
| | freshness, ms | 204, 211, 223 | **241, 222, 256** |
| | reads, ms | 64, 62, 65 | **65, 66, 66** |
| | commit, ms | 357, 367, 372 | **414, 369, 422** |
| | seal to notarized, ms | 104, 121, 115 | **134**, 110, **138** |
| 4 peers, 15,000 a second | booked a second | 13,770, 12,529, 11,793 | **12,556**, 13,240, 12,829 |
| | p50, ms | 352, 414, 561 | **358, 479**, 420 |
| | p99, ms | 651, 954, 2,621 | **778, 1,028**, 1,450 |
| | all peers' CPU a booking, µs | 643, 684, - | **676, 704**, - |
| | freshness, ms | 87, 101, 115 | **91, 110**, 100 |
| | reads, ms | 47, 68, 102 | **53, 87**, 65 |
| | commit, ms | 207, 237, 276 | **209, 251**, 238 |
| | seal to notarized, ms | 62, 72, 85 | 59, **73**, 68 |
| 100 peers, 11,000 a second for 8 s, amid 1,100 | booked a second meanwhile | 3,368, 3,129, 2,728 | **2,981, 3,000**, 2,827 |
| | refused at first, of about 88,000 | 58,431, 61,524, 64,527 | **60,356, 62,652**, 63,824 |
| | never served within the driver's 60 s | 0, 0, 56 | **8,826, 10,847, 10,396** |
| | of those, left `unknown` | 0, 0, 3 | **66, 38, 52** |
| | repeated calls | 122,232, 136,451, 144,667 | 94,976, 98,704, 99,564 |
| | p99 of those served at their first call, s | 3.9, 5.6, 4.8 | **4.8**, 4.2, 4.1 |
| | p99 of those served later, s | 31.6, 37.6, 42.7 | **59.4, 59.4, 59.5** |
| | p99 of the driver's lateness, ms | 497, 687, 502 | 495, 407, **613** |
| | p99 before, ms | 664, 652, 686 | 648, **654**, 660 |
| | p50 from 5 s afterwards, ms | 1,144, 1,166, 1,183 | 508, 527, 513 |
| | p99 from 5 s afterwards, ms | 15,476, 24,244, 31,425 | 736, 747, 719 |

- **The second overload is gone, and the surge's own callers pay for that.** From 5 s afterwards the p99 is within 0.1 s of what it was before. But 10 to 12% of the surge's callers were never served within a minute, where the parent served nearly all.
- **The last index shows no gain among 600 peers, and may be a loss.** The p50 was 60 to 108 ms worse in each pair, on 0.3 to 1.6 more cores. Freshness, which that index was to shorten, was longer in each.
  The cause is not shown, since each run of 78d1ac0b also waited four to nine times as long for its host. But the same program had p50s of 675 and 685 ms in the next race's two quiet runs, which is still above all three of the parent's. That was another VM.
- **Four peers show no change.** The ranges overlap, and no CPU was saved.

## Against 0.2.0

9650d101 is the program of 78d1ac0b, with other tests and scripts. The release also has 13f7d1ec and 05244b7c, which change stranding notes and the daily limit, and were not raced.
Each commit ran its own scripts and driver. The seeds were 8400, 8500 and 8600.

```text
scripts/appointments --seconds 10 --extras light day-list
scripts/appointments 15000 --peers 4 --cores 0-11 --seconds 10 --extras
scripts/gateways steady:100 steady:600 --peers 600 --dev-flags='--crew 1 --liars 10 --site-delays' --warm-up 8 --seconds 15
```

| case | figure | 0.2.0 | 9650d101 | wanted |
| --- | --- | --- | --- | --- |
| | host | 34, 157, 61 | 14, 7, 43 | |
| 4 peers, 20 a second | p50, ms | 326, 326, 324 | 153, 155, 143 | 170: met |
| | p99, ms | 434, 442, 449 | 311, 356, 315 | |
| 20 plain bookings a second | p50, ms | 120, 115, 113 | 116, **120, 117** | |
| | p99, ms | 218, 214, 232 | 217, **219**, 225 | |
| listing a day of 5,000 | the median of five by HTTP, ms | 213, 205, 176 | 131, 149, 154 | |
| | the same from the command line | 203, 285, 197 | **256**, 211, **261** | |
| 4 peers, 15,000 a second | booked a second | 10,488, 10,032, 9,359 | 13,732, 12,956, 12,870 | **15,000: missed** |
| | p50, ms | 1,982, 2,146, 2,441 | 350, 393, 709 | |
| | p99, ms | 3,654, 4,063, 5,210 | 618, 971, 1,540 | **600: missed** |
| | all peers' CPU a booking, µs | 910, 957, 942 | 688, 707, 761 | |
| | bytes sent for a booking | 6,749, 6,819, 7,019 | 3,534, 3,632, 3,524 | |
| | a booking's stored bytes | 332, 331, 333 | 258, 259, 267 | |
| 600 peers, 100 a second | p50, ms | 784, 859, 837 | 675, 685, 671 | **590: missed** |
| | p99, ms | 1,143, 1,334, 1,232 | 1,010, 1,022, 1,049 | **850: missed** |
| | cores | 19.8, 20.9, 21.1 | **20.8, 22.2, 21.3** | |
| | messages a booking | 202, 210, 202 | **249, 257, 241** | |
| | freshness, ms | - | 223, 230, 216 | |
| | commit, ms | - | 383, 385, 385 | |
| 600 peers, 600 a second | booked a second | 613, 566, 576 | **570**, 577, **570** | **1,000: missed** |
| | p50, ms | 2,931, 4,089, 2,689 | 2,528, 2,739, 2,461 | |
| | p99, ms | 7,001, 6,411, 3,641 | 3,894, 4,749, **3,843** | **1,500: missed** |
| | cores | 26.4, 26.6, 25.9 | **26.7, 27.2**, 25.7 | |
| a clean release build, with its downloads | once, s | 319 | 263 | |

In this race 0.2.0 had the busier host in each pair, which flatters the gains. Its build came first, so only that one found Cargo's cache empty.
Among 600 peers both commits served every request. About 567 a second were there to be booked, so higher figures include a backlog from the warm-up. 1,000 a second was not offered, since 600 already misses the p99.
The scripts do not time a fresh read, so [7 to 8 ms](../decisions/read-index.md#what-it-gains-and-costs) is still the latest figure.

## The builds behind the manual's other figures

| figures in [the manual](../../docs/performance.md) | build |
| --- | --- |
| a fresh read | aea41b23, [with the read index](../decisions/read-index.md#what-it-gains-and-costs) |
| a stall among 100 peers | 05a45378, [with the waitlist](the-waitlist-and-kept-dates-raced.md) |
| search | see [the index](../decisions/search-index.md) |
| 16 peers, and the race for doors | 12b37fe4, which is [older than 0.2.0](fixes-after-protocol-2.md) |
| the rest for one machine | dd16d5c2, which is [older still](the-release-on-one-machine.md) |
