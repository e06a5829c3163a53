# Instalments, dense forms and the shorter path, raced

Each race ran both commits' release builds in turn, three times each, on a 32-core AMD EPYC VM that did nothing else. Settings were the defaults, and every history passed `check`. A cell has the three runs in order.

```text
scripts/appointments --seconds 10 --extras light
scripts/appointments 15000 --peers 4 --cores 0-11 --seconds 10 --extras
scripts/gateways steady:100 steady:600 --peers 600 --dev-flags='--crew 1 --liars 10 --site-delays' --warm-up 8 --seconds 15
```

## Against their parent

9df5189d has [instalments](../decisions/instalments.md), [the shorter path](../decisions/a-shorter-path.md), [dense forms and shared proofs](../decisions/dense-forms.md), and [the spare lane](../decisions/spare-lane.md), before their reviews' last fixes. f0d838ea has none of those.
They were raced only together. Their own entries have what each gave in the simulation or on a busy machine.

| case | figure | f0d838ea | 9df5189d |
| --- | --- | --- | --- |
| 4 peers, 20 a second | p50, ms | 147, 154, 145 | **worse:** 156, 156, 155 |
| | p99, ms | 395, 342, 330 | 297, 358, 395 |
| 4 peers, 15,000 a second | booked a second | 10,407, 11,703, 11,186 | 12,525, 13,731, 13,580 |
| | p99, ms | 4,719, 2,785, 2,425 | 1,171, 573, 811 |
| 600 peers, 100 a second | p50, ms | 923, 654, 757 | 598, 593, 589 |
| | p99, ms | 1,570, 1,003, 1,182 | 899, 914, 896 |
| | cores | 22.8, 21.5, 21.9 | 19.9, 20.3, 19.8 |
| 600 peers, 600 a second | booked a second | 573, 586, 548 | **worse:** 553, 529, 558 |
| | p99, ms | 5,106, 5,198, 9,256 | 2,927, 4,102, 3,928 |

## Against 0.2.0

6aa3286a also has those fixes, and [freight's pure core](../decisions/freights-pure-core.md). The first command had `day-list` too.

| case | figure | 0.2.0 | 6aa3286a | wanted |
| --- | --- | --- | --- | --- |
| 4 peers, 20 a second | p50, ms | 322, 326, 338 | 156, 140, 142 | 170 |
| | p99, ms | 436, 457, 436 | 455, 334, 360 | |
| 4 peers, 15,000 a second | booked a second | 9,432, 10,060, 9,809 | 13,812, 13,570, 13,792 | |
| | p50, ms | 2,359, 2,245, 2,114 | 381, 430, 391 | |
| | p99, ms | 4,882, 4,194, 3,965 | 844, 901, 815 | **600: missed** |
| | all peers' CPU a booking, µs | 923, 948, 901 | 668, 691, 682 | |
| listing a day of 5,000 | the median of five by HTTP, ms | 203, 199, 202 | 109, 110, 119 | |
| 600 peers, 100 a second | p50, ms | 737, 742, 740 | 631, 572, 579 | **590: in two runs** |
| | p99, ms | 1,106, 1,087, 1,094 | 913, 837, 860 | **850: in one run** |
| | cores | 19.1, 18.5, 18.8 | **worse:** 19.5, 19.8, 19.8 | |
| 600 peers, 600 a second | booked a second | 599, 604, 590 | **worse:** 550, 565, 531 | **1,000: missed** |
| | p99, ms | 4,464, 3,736, 4,667 | 3,612, 3,090, 3,632 | 1,500 |

The lower rate among 600 peers is not explained. About 5% of requests find their doors taken, so 570 would be all of the load, and a backlog from the warm-up may raise 0.2.0's figure. We did not check that.
Signatures of the seats and checks of certificates are [about half of the CPU there](../decisions/a-shorter-path.md#the-trace), and 200 members share one disk.
[Members with machines of their own](a-members-limit-with-instalments.md) are limited by deciding full blocks after their proposals.
