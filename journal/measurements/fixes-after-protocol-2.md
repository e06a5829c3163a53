# What the fixes to 9647447a cost a booking

Several fixes touch a booking's path: the check of a page's room, a deadline in each take, details that are kept as text, one more scan of each JSON body, and the gateway's own threads.
They were timed together, so no one fix's share is known. The threads are the likeliest cause of most of it.

`scripts/appointments 10000 --peers 4 --cores 0-11 --seconds 10 --extras` ran on release builds, in turn, on a 32-core AMD EPYC that did nothing else. Every history passed `check`.

| | run | booked a second | p50, ms | p99, ms | all peers' CPU, µs | bytes of a block |
| --- | --- | --- | --- | --- | --- | --- |
| 9647447a | 1 | 9,141 | 205 | 324 | 882 | 321 |
| | 2 | 9,180 | 205 | 319 | 895 | 321 |
| | 3 | 9,409 | 207 | 322 | 900 | 322 |
| 75d24e11, with the fixes | 1 | 9,210 | 214 | 412 | 963 | 328 |
| | 2 | 9,377 | 212 | 367 | 948 | 328 |
| | 3 | 9,341 | 217 | 389 | 968 | 328 |

By the medians, a booking takes 8% more CPU, and the p99 is 67 ms longer. The rate held. Batches and trips were not timed.
Three runs with only the first half of these fixes had shown more: 15% and 96 ms, with p99s of 422 to 440 ms against 319 to 358. Nothing was done for speed in between, so the true cost may be nearer that.
