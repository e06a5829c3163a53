# The peak's first rung, and an overload, on one machine

Release builds ran alternately with 882db9df on two fresh 32-core AMD EPYC VMs, with new seeds and [the manual's commands](../../docs/performance.md).
Turns a, b and c raced 12f4495f. Turns d and e raced 6e63b51f, which has [shorter waits after a refusal](../decisions/admit-once.md).

**The hosts were not always quiet.** The cores waited 10, 4, 1,165, 87 and 2 s for their host in 882db9df's turns, and 5, 3,032, 22, 509 and 3 s in the new code's.
**Several cells have fewer than three runs.** Our time limits cut off, in b, the check at 2,500 a second and the runs at 16,000 and 8,000; in c, all but the 1,000 peers; and in e, the 600 peers. Every check that finished passed.

| target | result | |
| --- | --- | --- |
| 1,000 peers: 1,000 a second at a p99 of 1.5 s | 2.7 s on 6e63b51f; 21 s or worse on 12f4495f | **missed** |
| 2,500 a second at 1 s | about 1,250 booked | **missed** |
| half of 882db9df's CPU for a block | 0.78 in a, 1.14 in b, 0.77 in d | **missed** |
| 4 peers at 10,000 and 16 at 6,000, at 1 s | 0.37 to 0.42 s in a and e | met, but **missed** in b and d |
| a race's winners in 2 blocks | doors 2 to 4, pallets 3 | **missed** |
| a light load within 1.2 times plain; 550 bytes; a weight of 900 | 1.0; 371 stored; 823, at most | met |
| plain and held no slower | the same rates, for 4 to 20% more of a peer's CPU. Turn b was slower, and cost a third more | **costlier** |
| overload: 90% booked; refusals in 1 s | 122% of a capacity that was measured too low; 0.93 s | met |
| overload: level memory; normal after 5 s | 71% more; a fifth stayed unknown | **missed** |
| stall: normal after 5 s; no more traffic | 574 ms against 550; 6 times the handshakes | met; **missed** |
| flood: others' p99 under twice | 1.35 times | met |

## Every run

"Never" means that over 1% stayed unknown. 2,500 a second followed 1,000 on one federation.

| code, turns | peers | offered | booked a second | p50, ms | p99, ms |
| --- | --- | --- | --- | --- | --- |
| old, abc | 1,000 | 200 | 62 / 168 / 3 | 12,444 / 5,180 / 23,687 | 21,786 / 7,946 / 40,211 |
| new, abcd | 1,000 | 1,000 | 958 / 370 / 734 / 942 | 1,930 / 13,896 / 2,302 / 1,516 | 21,231 / never / 58,358 / 2,662 |
| new, abc | 1,000 | 2,500 | 1,239 / 568 / 1,264 | 50,309 / 41,404 / 27,589 | never |
| old, abc | 4 | 1,750 | 707 / 821 / 801 | 4,063 / 4,227 / 5,210 | 20,709 / 14,680 / 13,763 |
| new, abde | 4 | 10,000 | 9,338 / 6,956 / 8,564 / 9,214 | 224 / 2,097 / 506 / 221 | 381 / 4,096 / 1,417 / 416 |
| new, ab | 4 | 13,000 | 11,714 / 7,259 | 352 / 3,408 | 881 / 6,685 |
| new, a | 4 | 16,000 | 13,431 | 455 | 1,401 |
| old, abc | 16 | 1,050 | 791 / 687 / 595 | 1,319 / 1,712 / 3,047 | 4,096 / 7,111 / 10,879 |
| new, abde | 16 | 6,000 | 5,524 / 1,152 / 3,667 / 5,458 | 268 / 4,080 / 1,384 / 247 | 420 / 26,477 / 7,438 / 367 |
| new, a | 16 | 8,000 | 6,765 | 350 | 2,163 |

| | old, abcde | new, abde |
| --- | --- | --- |
| 600 peers' CPU for a block, ms | 4,650 / 4,691 / 6,413 / 5,015 / 4,190 | 3,648 / 5,363 / 3,858 |
| a member's | 12.6 / 12.8 / 18.1 / 14.0 / 11.7 | 9.8 / 15.0 / 10.5 |
| a keeper's | 1.39 / 1.48 / 2.15 / 1.59 / 1.06 | 0.90 / 1.44 / 0.67 |
| doors: blocks with winners | 11 / 12 / 13 | 2 / 4 / 3 / 2 |
| pallets: the same | 32 / 32 / 46 | 3 / 3 / 3 / 3 |
| light load: p50, ms | 457 / 440 / 465 | 108 / 154 / 125 / 113 |
| the same, plain | 121 / 132 / 141 | 133 / 177 / 144 / 114 |
| open, 30,000 a second: p99, ms | 399 / 414 / 465 / 391 / 420 | 426 / 4,761 requests failed / 410 / 397 |
| a peer's CPU, µs | 40.8 / 43.6 / 47.1 / 40.9 / 42.7 | 48.9 / 57.8 / 43.6 / 44.3 |
| held, 18,000 a second: p99, ms | 412 / 465 / 498 / 469 / 469 | 483 / 1,327 / 444 / 485 |
| a peer's CPU, µs | 64.9 / 69.7 / 78.1 / 62.3 / 67.9 | 78.2 / 89.5 / 69.8 / 71.8 |

## Trouble, once each in turn d

Pairs are p50 and p99, in ms. The stall and the flood ran beside the ladder, on the other 16 cores.

| mode | figures |
| --- | --- |
| ladder | 1,200, 1,600 and 2,000 offered booked 966, 1,565 and 1,405, at p99s of 4.7, 7.3 and 17 s. The overload booked more, so this understated capacity |
| 4,692 a second for a minute | 1,908 booked a second; 66,106 of 281,520 stayed unknown. Admitted: 2,016 and 3,653. Refusals: 3 and 932. Before: 340 and 543. After: p50 1,593, and 788 of 3,918 unknown. Memory 8.4, 11.9, 14.3 GB |
| stall | all served. Before: 349 and 550. After: 375 and 574. Gateways' messages 1.06, bytes 0.74 and handshakes 6.1 times |
| flood | the flooder booked 618 a second. Others: 339 and 559 before, 365 and 754 during. No disk grew by over 0.24 MB a second |

## The next bottlenecks

Members take 18 of the 26 cores among 1,000 peers, and 87% of a block's fixed cost. After an overload, new requests probably lose to the driver's repeats; that was not traced.
