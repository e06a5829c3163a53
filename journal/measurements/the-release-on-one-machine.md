# The release against 882db9df, on one machine

Release builds of 882db9df (old) and dd16d5c2 (new) ran alternately, three times each, on a fresh 32-core AMD EPYC VM without AVX-512 IFMA, with new seeds and [the manual's commands](../../docs/performance.md).
The new driver loaded the old peers, except for plain keys. The small federations ran side by side, on one disk. The pallet race, the calendar and the seat's example shared eight cores. The 600 and the 1,000 peers had the machine alone.
The cores waited 4, 120 and 7 s for their host in the old turns, and 8, 149 and 3 s in the new. **Every history passed `check`.** The race's time limit cut off the third new run of 1,000 peers.

| target | result | |
| --- | --- | --- |
| 4 peers at 10,000 a second and 16 at 6,000, at a p99 of 1 s | 0.34 to 0.44 s | met |
| 1,000 peers: 1,000 a second at a p99 of 1.5 s | 17 and 24 s | **missed** |
| the same: 2,500 a second at 1 s | not run, and 1,000 already fails | **missed** |
| at most one new link for an appointment | 0.05 to 0.08 | met |
| half of the old CPU for a block among 600 peers | 0.80 to 0.87 | **missed** |
| a race's winners in 2 blocks, with even chances: doors | 2; the best broker won up to 1.15 times as often as the worst | met |
| the same: pallets | 3 blocks in one run, and 2.4 times in another | **missed** |
| a light load within 1.2 times plain | 1.10 to 1.20 | met, barely |
| 550 bytes and a weight of 900 | 391 and 771 | met |
| a seat's time of 15 µs | 10.1 to 11.2 to decode and decide; 16.9 to 18.4 with signatures | met only without signatures |
| a day's list in 0.4 s; a calendar in 0.5 s | 0.31 s; 0.21 s, at worst | met |
| plain and held no slower | the same rates and medians. The worst p99s are 17% and 23% longer, and a peer's CPU is 4% less to 11% more | met for rates; **costlier** |
| no costlier after a year, or beside a rival's full page | the same waits. The first 200 bookings beside the rival take 36 to 52% more CPU | met, but for those |
| stall: normal after 5 s; no more traffic | a p99 of 539 ms against 528; 5.9 times the handshakes | met; **missed** |
| flood: others' p99 under twice | 1.11 times | met |

A lone gateway's fresh read, an idle hour and a leader that fills every payload were not measured.

## Every run

No request in this table was left refused or unknown. Costs are for each booking made.

| code | peers | offered | booked a second | p50, ms | p99, ms | peers' CPU, µs | KB sent |
| --- | --- | --- | --- | --- | --- | --- | --- |
| old | 4 | 1,750 | 618 / 749 / 857 | 3,441 / 4,358 / 4,260 | 22,675 / 18,088 / 14,156 | 7,016 / 6,933 / 6,674 | 58 / 57 / 49 |
| new | 4 | 10,000 | 9,405 / 9,185 / 9,216 | 216 / 243 / 216 | 379 / 444 / 340 | 932 / 979 / 953 | 5.4 / 5.4 / 5.3 |
| old | 16 | 1,050 | 904 / 808 / 845 | 1,319 / 1,704 / 1,573 | 3,670 / 4,096 / 4,260 | 9,142 / 9,666 / 9,935 | 131 / 138 / 133 |
| new | 16 | 6,000 | 5,478 / 5,534 / 5,526 | 240 / 279 / 241 | 379 / 440 / 367 | 1,582 / 1,678 / 1,615 | 15.3 / 15.5 / 15.4 |
| old | 600 | 20 | 16.6 / 18.3 / 16.4 | 934 / 1,085 / 902 | 2,020 / 1,607 / 1,613 | | 2,596 / 2,218 / 2,588 |
| new | 600 | 20 | 17.7 / 17.9 / 18.9 | 291 / 361 / 298 | 1,109 / 1,304 / 459 | | 723 / 662 / 648 |
| old | 1,000 | 200 | 139 / 141 / 162 | 7,266 / 7,728 / 4,713 | 11,849 / 12,881 / 7,110 | | 2,371 / 1,709 / 2,389 |
| new | 1,000 | 1,000 | 917 / 810 | 2,046 / 2,504 | 17,087 / 24,193 | | 192 / 196 |

| | old | new |
| --- | --- | --- |
| 1,000 peers' cores | 27.1 / 26.5 / 26.6 | 26.1 / 25.0 |
| 600 peers' CPU for a block, ms | 4,492 / 4,431 / 4,369 | 3,610 / 3,868 / 3,533 |
| a member's | 12.3 / 12.8 / 12.0 | 10.5 / 10.9 / 10.2 |
| a keeper's | 1.23 / 1.24 / 1.26 | 0.83 / 0.75 / 0.70 |
| doors: blocks with winners | 11 / 11 / 12 | 2 / 2 / 2 |
| last answer, ms | 4,063 / 3,260 / 4,063 | 651 / 655 / 659 |
| a broker's wins, of 720 | 111–238 / 123–265 / 114–224 | 166–188 / 172–187 / 164–188 |
| pallets: blocks with winners | 33 / 34 / 54 | 2 / 2 / 3 |
| last answer, ms | 8,061 / 8,094 / 13,500 | 848 / 647 / 852 |
| a broker's wins, of 720 | 141–242 / 117–262 / 166–207 | 104–249 / 171–187 / 162–188 |
| light load: p50, ms | 438 / 457 / 457 | 138 / 135 / 116 |
| p99 | 606 / 614 / 610 | 219 / 222 / 217 |
| plain p50 | 117 / 122 / 124 | 115 / 119 / 105 |
| plain p99 | 223 / 223 / 224 | 218 / 220 / 223 |
| a day over HTTP, five times, ms | 850–973 / 967–1,037 / 997–1,131 | 162–255 / 165–274 / 172–217 |
| from the command line | 953–982 / 1,099–1,340 / 1,041–1,119 | 195–282 / 196–308 / 190–263 |
| a calendar, five times, ms | 5,765–6,251 / 5,640–6,754 / 5,945–6,605 | 88–204 / 136–210 / 137–202 |
| open, 30,000 a second: committed | 28,074 / 28,127 / 28,168 | 28,227 / 28,241 / 28,082 |
| p50, ms | 241 / 247 / 272 | 220 / 240 / 240 |
| p99 | 383 / 383 / 422 | 379 / 408 / 492 |
| client's CPU, µs | 128 / 130 / 136 | 126 / 136 / 136 |
| a peer's | 39.9 / 40.2 / 42.3 | 40.7 / 43.1 / 43.1 |
| held, 18,000 a second: committed | 16,790 / 16,871 / 16,785 | 16,921 / 16,954 / 16,796 |
| p50, ms | 260 / 250 / 283 | 250 / 254 / 259 |
| p99 | 446 / 381 / 463 | 446 / 502 / 569 |
| client's CPU, µs | 137 / 135 / 157 | 150 / 147 / 150 |
| a peer's | 60.4 / 60.2 / 69.6 | 66.8 / 66.1 / 67.1 |
| `budgets 8000 1024 3 60`: decoding and deciding, µs | | 10.78 / 11.20 / 10.10 |
| signatures at the mean seat | | 7.01 / 7.18 / 6.79 |
| a member off duty | | 1.20 / 1.22 / 1.17 |
| CPU for a booking after a year, three batches, ms | | 5.85, 4.95, 5.8 / 5.6, 5.0, 5.5 / 5.65, 4.6, 5.15 |
| at an empty facility | | 6.6, 5.25, 5.25 / 6.35, 5.3, 4.7 / 6.75, 5.15, 5.0 |
| beside a rival's full page | | 7.0, 5.5, 5.5 / 6.2, 5.05, 5.3 / 6.9, 4.8, 5.35 |
| at an empty facility | | 5.05, 6.4, 5.3 / 4.55, 4.8, 4.7 / 4.55, 5.55, 5.4 |

## Trouble, once each on the new code

500 peers with 16 voters and site delays had 16 cores. The stall and the flood ran beside the ladder. Pairs are p50 and p99, in ms.

| mode | figures |
| --- | --- |
| ladder | 1,600, 2,200 and 2,800 offered booked 1,523, 1,964 and 1,996, at p99s of 0.64, 16 and 29 s |
| stall | all that was due during the stall was served. Before: 320 and 528. After: 356 and 539. Gateways' messages 1.04, bytes 0.70 and handshakes 5.86 times |
| flood | the flooder booked 950 a second. Others: 323 and 512 before, 346 and 570 during. No disk grew by over 0.33 MB a second. The driver reported an unknown answer, probably the flooder's |

A second VM's cores waited 1,824 s for their host in 173 s. There, `overload:1996` was cut off with no figures and no check. `cold` gave 642 and 1,155, against 634 and 1,007 when warm. `share` booked 109 of 160 a second, at 6,749 and 44,093, and two requests failed. A member had up to 1,574 links, peers' included, so the target of 1,500 is **not shown**. Those two passed `check`.

## The next bottleneck

1,000 peers at 1,000 a second take 25 to 26 of the 32 cores. [6e63b51f's one run](the-peak-on-one-machine.md) had a p99 of 2.7 s, and 12f4495f's had 21 s or worse.
These runs do not show whether that run was lucky or the code has since got worse. The tail was not traced.
