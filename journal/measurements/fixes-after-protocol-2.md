# What the fixes to 9647447a cost a booking

Several fixes touch a booking's path: the check of a page's room, a deadline in each take, details that are kept as text, one more scan of each JSON body, and the gateway's own threads.
They were timed together, so no one fix's share is known. The threads are the likeliest cause of most of it.

`scripts/appointments 10000 --peers 4 --cores 0-11 --seconds 10 --extras` ran on release builds, in turn, on a 32-core AMD EPYC that did nothing else. Every history passed `check`.

| | run | booked a second | p50, ms | p99, ms | all peers' CPU, µs | bytes of a block |
| --- | --- | --- | --- | --- | --- | --- |
| 9647447a | 1 | 9,342 | 203 | 319 | 886 | 322 |
| | 2 | 9,185 | 210 | 338 | 916 | 322 |
| | 3 | 9,170 | 222 | 358 | 997 | 322 |
| with the fixes | 1 | 9,185 | 215 | 440 | 980 | 327 |
| | 2 | 9,361 | 248 | 434 | 1,053 | 328 |
| | 3 | 9,165 | 246 | 422 | 1,054 | 328 |

By the medians, a booking takes 15% more CPU, and the p99 is 96 ms longer. The rate held. Batches and trips were not timed.
