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

## With protocol version 3, and no leases

The same method, with three runs each. 12b37fe4 [proves its sealing keys fresh](../bugs/keys/sealed-under-a-lease.md) for each booking, which by reading is nearly all of the difference. It was not timed with leases.

| peers, offered a second | | booked a second | p50, ms | p99, ms | all peers' CPU, µs |
| --- | --- | --- | --- | --- | --- |
| 4, 20 | 9647447a | | 123, 118, 112 | 222, 274, 222 | |
| | 12b37fe4 | | 324, 330, 330 | 432, 430, 453 | |
| 4, 10,000 | 9647447a | 9,308, 9,165, 9,339 | 213, 220, 204 | 336, 367, 322 | 936, 975, 894 |
| | 12b37fe4 | 6,802, 8,716, 9,034 | 639, 618, 668 | 4,719, 967, 991 | 981, 927, 970 |
| 16, 6,000 | 9647447a | 5,557, 5,610, 5,538 | 234, 248, 245 | 360, 391, 414 | 1,584, 1,683, 1,664 |
| | 12b37fe4 | 5,495, 5,542, 5,474 | 410, 424, 434 | 573, 696, 713 | 1,554, 1,595, 1,621 |

A booking waits two to three times as long, for about the same CPU. A race of 500 for 240 doors ended after 659 to 680 ms, against 487 to 494.
The p99 of 4.7 s is not explained. Three runs of 7c5bf42d, on a busier host, had p99s of 1.1, 2.1 and 1.1 s against 0.44 to 0.71.
