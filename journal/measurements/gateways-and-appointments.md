# Many gateways and tuned appointments on a quiet machine

## Problem and method

Proxies, forwarded reads, admission by servers and the tuning of appointments had been timed only on a busy machine. These are release builds on two fresh 32-core AMD EPYC VMs, with new seeds.
88b3a313 precedes those changes, 87ce6db4 has most of them, and 1c4f1790 adds budgets of space and some fixes. Nothing later was measured. [docs/performance.md](../../docs/performance.md) has the commands.

For appointments, the commits alternated three times, with three federations side by side on separate cores and one disk. The VM's cores waited 0.3, 0.2 and 10 s for their host in 1c4f1790's turns,
and 17, 2 and 23 s in 88b3a313's, which also held the runs of many gateways. **Each run of many gateways was made only once.** Every run that finished passed its check. Those that did not finish are listed last.

## Targets

| | target | 1c4f1790 | |
| --- | --- | --- | --- |
| 4 peers at 10,000 a second, p99 | 1 s | 0.36, 0.42, 0.99 s | met, as 88b3a313 did here |
| 16 peers at 6,000 | 1 s | 0.43, 0.44, 3.8 s | **missed once**; 88b3a313 met it each time |
| light load against plain, p50 | 1.2 times | 0.97 to 1.16 | met |
| bytes; weight | 550; 900 | 321 to 386 stored; 890 to 964, over the mix of doors | bytes met. Weight is 890 to 901 on 4 peers, and **up to 7% over** on 16 |
| blocks with a race's winners | 2 | doors 3; pallets 2 to 3 | **missed** |
| a day's list; a calendar | 0.4 s; 0.5 s | 0.31 s; 0.21 s at most | met |
| plain and held bookings | no slower | the same rates; the open median p50 is 5% longer, and median CPU is 6 to 9% higher | **slightly costlier** |
| 1,000 peers at 1,000 a second, p99 | 1.5 s | 4.7 s | **missed** |
| gateways' new links for an appointment | 1 | 0.07 | met |
| a first booking against a warm one | 3 times | 1.4, after start-up and not an idle hour | met so far |
| overload | 90% booked, refusals in 1 s, level memory, normal after 5 s | 75% of an estimate, 18 s, 59% more, 47 s | **missed** |
| stall | no more traffic, normal after 5 s | fewer messages and bytes, 10 times the handshakes, 5.8 times the p99 | **missed** |
| a member's clients | 1,500 links, 0.2 core | 1,506 with peers' links, which were not counted apart; 0.05 core more | met if peers hold over 6 |

## Appointments and plain keys

Cells list the three runs in order. No request failed or stayed unknown.

| commit | peers | offered a second | booked a second | p50, ms | p99, ms | all peers' CPU, µs | bytes sent |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 88b3a313 | 4 | 8,500 | 7,848 / 7,782 / 7,806 | 224 / 228 / 240 | 340 / 360 / 389 | 1,211 / 1,218 / 1,245 | 9,094 / 8,599 / 8,645 |
| 88b3a313 | 4 | 10,000 | 9,228 / 9,155 / 9,177 | 232 / 236 / 285 | 426 / 385 / 582 | 1,038 / 1,075 / 1,105 | 9,053 / 9,096 / 9,279 |
| 88b3a313 | 16 | 6,000 | 5,552 / 5,417 / 5,517 | 317 / 354 / 330 | 647 / 803 / 655 | 1,830 / 1,884 / 1,887 | 20,156 / 20,695 / 20,086 |
| 1c4f1790 | 4 | 8,500 | 7,917 / 7,982 / 7,814 | 209 / 210 / 281 | 324 / 322 / 659 | 1,035 / 1,077 / 1,160 | 6,634 / 6,636 / 6,815 |
| 1c4f1790 | 4 | 10,000 | 9,155 / 9,212 / 9,201 | 229 / 237 / 371 | 358 / 416 / 987 | 1,028 / 996 / 1,079 | 6,837 / 6,811 / 7,101 |
| 1c4f1790 | 4 | 13,000 | 11,906 / 11,965 / 10,543 | 309 / 311 / 541 | 721 / 590 / 1,196 | 859 / 853 / 887 | 7,227 / 7,289 / 7,610 |
| 1c4f1790 | 4 | 16,000 | 11,891 / 10,762 / 10,490 | 1,106 / 1,393 / 1,614 | 2,441 / 3,572 / 3,899 | 833 / 880 / 909 | 8,449 / 8,520 / 8,610 |
| 1c4f1790 | 16 | 6,000 | 5,519 / 5,598 / 4,829 | 274 / 276 / 1,114 | 430 / 442 / 3,752 | 1,728 / 1,771 / 2,002 | 17,375 / 17,286 / 19,243 |
| 1c4f1790 | 16 | 8,000 | 6,947 / 6,936 / 6,134 | 877 / 428 / 2,245 | 1,901 / 1,171 / 4,145 | 1,503 / 1,498 / 1,654 | 19,133 / 18,755 / 19,561 |

| commit | namespace | offered a second | committed a second | p50, ms | p99, ms | client's CPU, µs | a peer's CPU, µs |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 88b3a313 | open | 30,000 | 28,223 / 28,091 / 28,169 | 250 / 252 / 260 | 393 / 389 / 410 | 128 / 136 / 144 | 38.4 / 40.8 / 42.9 |
| 88b3a313 | held | 18,000 | 16,833 / 16,785 / 16,876 | 264 / 261 / 261 | 465 / 446 / 430 | 138 / 141 / 142 | 60.8 / 61.6 / 61.2 |
| 1c4f1790 | open | 30,000 | 27,975 / 28,281 / 28,192 | 264 / 259 / 281 | 414 / 424 / 434 | 146 / 135 / 148 | 44.6 / 41.7 / 44.6 |
| 1c4f1790 | held | 18,000 | 16,864 / 16,855 / 16,812 | 261 / 266 / 272 | 473 / 440 / 444 | 147 / 152 / 157 | 65 / 64.8 / 68.3 |

| | 88b3a313 | 1c4f1790 |
| --- | --- | --- |
| light load, p50 in ms | 122 / 134 / 121 | 134 / 126 / 129 |
| the same for plain bookings | 136 / 125 / 133 | 115 / 117 / 133 |
| doors: blocks with winners | 2 / 3 / 3 | 3 / 3 / 3 |
| doors: most wins over fewest | 1.9 / 1.5 / 1.1 | 1.1 / 1.5 / 1.1 |
| pallets: blocks with winners | not run | 2 / 2 / 3 |
| pallets: most wins over fewest | not run | 1.2 / 1.8 / 1.1 |
| a day's slowest list, ms | not run | 300 / 311 / 257 |

## Steady load through many gateways

The 1,000 peers have `--crew 1 --liars 10`, for 10 s. The 500 have 16 voters, liars and site delays, for 8 s. Only 1c4f1790 had a new federation for each rate. At 50 a second, most gateways were cold.
Links are those that gateways opened. Links, messages and KB are for each appointment.

| commit | peers | offered | booked | p50, ms | p99, ms | blocks a second | cores | GB | links | messages | KB | ms a block: a member, another peer |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 88b3a313 | 1,000 | 50 | 49 | 707 | 1,273 | 5.0 | 21.7 | 18 | 7.29 | 442 | 584 | 17, 1.3 |
| 88b3a313 | 1,000 | 200 | 204 | 728 | 1,135 | 4.5 | 25.8 | 22 | 4.29 | 118 | 421 | 19, 2.6 |
| 87ce6db4 | 1,000 | 50 | 45 | 368 | 1,194 | 5.0 | 18.1 | 18 | 0.05 | 419 | 410 | 15, 0.8 |
| 87ce6db4 | 1,000 | 300, over a change of pool | 270 | 630 | 1,829 | 4.8 | 25.3 | 26 | 0.30 | 106 | 461 | 13, 1.2 |
| 87ce6db4 | 1,000 | 1,000 | 932 | 3,007 | 10,146 | 1.7 | 27.1 | 36 | 0.12 | 43 | 248 | 62, 5.5 |
| 1c4f1790 | 1,000 | 600 | 500 | 1,337 | 2,544 | 2.8 | 25.2 | 25 | 0.15 | 63 | 334 | 34, 2.9 |
| 1c4f1790 | 1,000 | 1,000 | 983 | 2,070 | 4,651 | 2.0 | 26.5 | 29 | 0.07 | 39 | 215 | 50, 4.6 |
| 87ce6db4 | 500 | 1,000 | 951 | 402 | 658 | 4.9 | 12.6 | 8 | 0.04 | 24 | 64 | 65, 3.5 |
| 87ce6db4 | 500 | 3,000 | 2,748 | 1,165 | 5,948 | 4.4 | 25.2 | 12 | 0.04 | 22 | 72 | 108, 9.0 |

We expected 88b3a313 to collapse at 200 a second, as it had [on a busy machine](many-gateways.md). It did not, and was not offered more, so these runs do not show how much capacity was gained.

## Trouble, on 1c4f1790

These federations ran side by side. The overload's capacity of 1,300 on 16 cores was estimated from the 12.6 cores that 1,000 a second took, and was not measured. Pairs are p50 and p99, in ms.

| mode | figures |
| --- | --- |
| overload | 973 booked a second. In the end 114,863 were booked, 2,830 taken and 115,890 unknown. Served in 32,836 and 59,904. 198,659 first answers were not definite, after 17,673 and 39,849. Before: 421 and 662. After: 47,194 and 55,019. Memory 7.7, 10.4, 12.3 GB. 2.1 blocks a second |
| stall | all 6,100 requests were served. Gateways' handshakes rose from 9 to 96 a second; their messages were 0.70 and bytes 0.63 of before. Before: 444 and 749. After: 1,959 and 4,315 |
| cold | 619 and 1,436, against 446 and 783 |
| share | 147 booked a second, in 206 and 1,062. The busiest member used 0.22 core in all. Keepers had at most 35 links and 0.065 core |

The benchmark's own time limits cut off the overload before its check, a broker's flood, a stall on 87ce6db4, and the year of appointments with the rival's flood behind it.
The limits were tight, so that does not show a hang. A seat's time, the `freight` workload and plain keys on 16 peers were not run; [470cfb4b's figures](appointments-against-the-last-release.md) left the manual.

## The next bottlenecks

1. **An overload is queued, and not refused.** The log kept going, but callers waited 18 s for an answer that was not definite. Where they waited was not traced.
   The driver repeats such calls for 60 s, so the load after the overload includes those repeats.
2. **Among 1,000 peers, members fill the machine.** They take 13 cores at 50 a second and 18 at 1,000, where shreds are 156 of the 215 KB. A profile of 87ce6db4 at that rate had
   the kernel at 20%, Curve25519 at 14%, BLS at 12%, proofs at 7%, the allocator at 5% and idling at 12%.
3. **Around 16 voters, gateways and keepers fill it.** They take 17 of 25 cores at 3,000 a second, and rows are 44 of the 72 KB.
