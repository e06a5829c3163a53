# A leaner booking

The target was 15,000 appointments a second at a p99 of 0.6 s, from four peers and their load on 12 cores. **It is
missed.** A booking takes about a fifth less CPU, and the 12 cores carry about 11,000 a second where they carried 9,000.

## The runs

`scripts/appointments RATE --peers 4 --seconds 10`, on 12 cores of a Xeon (Emerald Rapids) whose other cores were
compiling, with 64 codegen units on both sides. Each figure is one run, every history passed its check, and the
changes were timed only together. Reads were then held for a fixed 8 ms, in groups of up to 32. They now leave after a
lull of 1 ms, in groups of up to 8.

| offered | | booked a second | p99 | peers' CPU a booking |
| --- | --- | --- | --- | --- |
| 12,000 | before | 8,695, 9,382 | 2.29, 2.28 s | 1,063, 1,012 µs |
| | after | 10,830, 11,045 | 0.77, 0.60 s | 852, 784 µs |
| 15,000 | before | 8,755 | 5.9 s | 1,136 µs |
| | after | 10,717 | 3.0 s | 859 µs |
| 6,000, with moves and cancellations | before | | 0.61 s | 1,302 µs |
| | after | | 0.61 s | 1,217 µs |
| 6,000, with 500 bytes of details | before | | 0.45 s | 1,111 µs |
| | after | | 0.46 s | 1,073 µs |

At 12,000 a second the peers sent 3,300 bytes a booking, down from 6,000, and a block kept 247, down from 335. With 500
bytes of details the median rose from 272 to 295 ms, which is why a held read no longer waits out its 8 ms.

On a day crowded with a rival's claims, a booking's median stayed at 200 ms, and races for a door ended in 659 ms against
655, with 13 KB sent for each request against 34. **Listing a day of 5,000 is probably slower:** medians of 178 and 185 ms
over HTTP in two runs, against 157 in one, and 416 and 413 by the command, against 346. It was not profiled. The suspects
are the hold of 8 ms, which has since been cut, and writing out implied nodes.

## What was removed

| `perf` samples at 12,000 a second | before | after |
| --- | --- | --- |
| the gateway's threads | 86,796 | 65,253 |
| of which allocation | 14,366 | 10,366 |
| HTTP's layers | 6,982 | 2,430 |
| hashing | 3,357 | 1,707 |
| keepers | 18,017 | 14,365 |
| links and the rest | 22,680 | 22,331 |

- A busy client asks once for each shard and height, so the shard's entry and its chain of runs are proved and checked
  once for several bookings.
- Proofs are [dense](../decisions/dense-forms.md), and are made and checked with fewer allocations.
- A request passes two layers of middleware. Each layer clones the stack below it and boxes a future.

## The roofline

12 cores have 800 µs for each of 15,000 bookings if they are never idle, and the load takes 70 of them. A p99 of 0.6 s
needs some idle time, so the peers would have to take about 600 µs. They take about 800, of which the gateway has
545 against a budget of 350. Its profile is flat, and bound by cache misses: 45% is freight's rules, with their keys,
names and JSON, 23% is HTTP and the polling of large futures, and 15% is proofs. Free proofs would not meet the budget.

A seat still takes 22 µs to decode and decide a booking, against a budget of 14. That was not worked on, since four
seats are a tenth of what a booking costs here.

## What gained nothing

- Huge pages for the heap: 1,002 µs against 947.
- A cache of freed blocks for each thread, in front of the allocator (its code was not kept): 795 µs against 784.
- Verifying fewer certificates at keepers, which was only read and not built. A keeper already leaves a certificate
  unopened until it is asked or about 3 s pass, and one that is read from rests an answer on nearly every block.
