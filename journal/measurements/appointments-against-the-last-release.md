# Appointments against the last release

## The problem

Freight was rebuilt on [claims](../decisions/claims.md), and then got [one trip](../decisions/one-trip.md) and [pair keys](../decisions/pair-keys.md). Each had been timed only in development builds on a busy machine.
This entry races release builds against 882db9df, with [the appointment benchmark](appointment-benchmark.md).

| commit | has |
| --- | --- |
| 882db9df | the last release: a held key for each quarter of an hour |
| ee8b9113 | freight on claims |
| 470cfb4b | also one trip through the log, pair keys, and some fixes to claims |

## Method

There were two races, each on a fresh 32-core AMD EPYC VM without AVX-512 IFMA. In each, two commits ran alternately, three times, with new seeds.
4 peers and their load had cores 0-11, while 16 peers and theirs had cores 16-27 and the same disk. Each rate ran for 10 s on a new federation, and a ladder stopped at its first p99 over 2 s.
The VM's cores waited at most 3.3 s in all for their host in a turn. **Every history passed `check`, and no request failed or stayed unknown.**
[docs/performance.md](../../docs/performance.md) has the commands. Cells list the three runs in order, and costs are for each booking made.

## Targets

| | 882db9df | target | 470cfb4b | |
| --- | --- | --- | --- | --- |
| offered a second on 4 peers, at a p99 of 1 s in all three runs | 400 | 10,000 | 8,500. 10,000 met 1 s once, and 2 s every time | **missed** |
| the same on 16 peers | 450 | 6,000 | 6,000, the highest tried | met |
| median wait at a light load, against a plain booking's | 3.1 to 4.2 times | 1.2 | 0.97 to 1.04 | met |
| bytes in a payload | 5,300 for any of 60 doors, measured earlier | 550 | 320 to 342 stored, over the workload's mix of doors. [529](../decisions/pair-keys.md) signed, for any of 60 | met |
| weight | 56,000, likewise | 900 | 940 to 952 over the mix, which includes 0.05 transactions that book nothing | **missed** by 5% |
| a seat's time | 230 µs with batcher and journal, from an earlier profile | 15 µs | 19 to 22 µs, and 5 for signatures, on ee8b9113 | **missed** |
| blocks with winners when 500 race for doors; for pallets | 10 to 12; 32 to 33 | 2, with even chances | 3; 2 to 3, and uneven | **missed** |
| plain and held bookings | | no slower | the same waits, and no more CPU | met at the rates tried |
| transactions for a lone gateway's fresh read | 1 | none of its own | still 1, by [the protocol](../../docs/design/freshness.md) | **missed** |
| a day's list and a calendar; a booking after a year, or beside a flood | | | | not measured |

## What each step gained

| | 882db9df | claims | one trip and pair keys |
| --- | --- | --- | --- |
| highest rate tried with a p99 of 1 s in all runs, on 4 peers; on 16 | 400; 450 | 5,000; 4,500 | 8,500; 6,000 |
| the same at 2 s | 600; 600 | 7,000; 4,500 | 10,000; 6,000, the tops of the ladders |
| 4 peers' CPU, median µs, at 600 a second for 882db9df and 7,000 for the others | 6,398 | 1,565 | 1,246 |
| bytes sent, likewise | 41,488 | 11,095 | 8,623 |
| bytes of a block's body; weight, likewise | not given | 618; 962 | 321; 941 |
| median wait at 20 a second, ms | 457 | 424 | 122 |

Claims cut CPU and bytes to about a quarter, and hardly changed the wait. The second step cut the wait by 300 ms, CPU by a fifth and the stored bytes by half.
One trip and pair keys were raced only together. Their own entries give the wait to the first, and the stored bytes to the second.
The last two columns are from different VMs, on which 882db9df's median CPU for a plain booking differed by at most 4%.

## Roofline

These are estimates. [One profile](#a-profile) was taken afterwards.

**The gateway** needs HTTP, one proved read, a signature, a symmetric seal and a receipt. A plain booking's client takes 135 µs, so about 250 µs should do.
With four seats at 27 µs and the driver's 80, that is 440 µs, or 27,000 a second on 12 cores, before keepers, links and disks.
At 10,000 offered, the peers and the driver took 1,180 to 1,290 µs and kept 10.5 to 11 cores busy. So CPU is the limit, and the code is at a third of that roofline: **the hardware does not excuse the miss.**
At the tops of the ladders, a booking costs 1,100 µs on 4 peers and 1,880 on 16. A line through the two gives 65 µs for each peer, and 840 µs that is spent once: by the gateway, the keeper that proves its read, and the batcher.
That part is the first to profile. The target needs about a tenth less CPU in all.

**A seat** must decode and hash about 350 bytes, search one page, and write a record, a claim and its copy. The design's estimate was 6 to 10 µs. `budgets 8000 1024 3 60` on ee8b9113 gave, on one core:

| | µs |
| --- | --- |
| decoding and ids | 2.06 / 2.26 / 2.30 |
| order, window, rights, runs, outcomes, table and coding | 17.30 / 19.77 / 19.74 |
| signatures at the mean seat | 4.62 / 4.55 / 5.55 |
| a member off duty | 3.84 / 4.18 / 4.74 |

That example's appointment has 346 bytes and weighs 841. At 40,000 a second a block has 8,000, so deciding alone would take 140 to 160 ms of a 200 ms round.
**Blocks** hold 8 MiB of weight five times a second, which is 44,500 appointments at 941 each.

## A profile

`perf` with frame pointers sampled four peers for 6 s at 4,500 appointments a second, on 12 cores of a shared Xeon, with one trip and pair keys. That run took 1,416 µs a booking, and its p99 was 272 ms.

| work | share of the peers' CPU |
| --- | --- |
| the gateway's connections, in all | 54% |
| of that, `Freight::book` | 43% |
| of that, reading and replaying the page; finding the request key's marker | 14%; 10% |
| of that, HTTP and its five layers of middleware | 8% |
| keepers proving reads and scans | 11% |
| all four peers deciding blocks | 4% |
| across all of those: allocating; `memmove` | about 8%; 5% |

The gateway is the next bottleneck, at about 760 µs against a budget of 500, and no one function stands out. The visible steps are to keep a parsed page and read only its newer rows,
to keep `is_recipient`'s answer for each key (2%), and to find what allocates and copies so much. The large nested futures of a booking are the first suspect.

## Wrong guesses

- **The first ladder for 882db9df began too high.** A throwaway driver had found 1,500 a second on 4 peers at a p99 of 1.2 s, and here 1,000 took 2.8 to 4.7 s. CPU for a booking is similar, and half of the cores were idle.
  A run of 10 s has a third of the facilities of one of 30 s, so the short runs were suspected. But 30 s gave 3.8 to 15 s. Retries at the busiest facilities are the next guess, and were not shown.
  So the gain in rate is about 20 times on this workload, and about 6 times against the other driver's figure. The gain in CPU is 5 times.
- **One trip was expected to end a race in two blocks.** The worst of three races still took three, in five runs of six.
- **A block's order is drawn by lot, so wins were expected to be even.** Independent chances would give each broker 180 of 720, with a standard deviation of about 8, and they got 100 to 294.
  No broker is always ahead: all 18 races of 470cfb4b add up to 1,196, 955, 1,078 and 1,091. Perhaps one gateway's requests catch or miss a block together.

## Every run

### The first race

| commit | peers | offered a second | booked a second | p50, ms | p99, ms | all peers' CPU, µs | driver's CPU, µs | bytes sent |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 882db9df | 4 | 1,000 | 785 / 852 / 728 | 2,228 / 1,434 / 2,261 | 4,686 / 2,834 / 4,358 | 5,949 / 6,164 / 6,073 | 167 / 170 / 174 | 46,922 / 44,947 / 46,619 |
| ee8b9113 | 4 | 3,000 | 2,742 / 2,704 / 2,705 | 514 / 516 / 514 | 635 / 635 / 643 | 1,638 / 1,788 / 1,690 | 91 / 103 / 98 | 9,910 / 9,972 / 10,149 |
| ee8b9113 | 4 | 5,000 | 4,481 / 4,445 / 4,520 | 553 / 578 / 528 | 856 / 852 / 791 | 1,670 / 1,720 / 1,548 | 92 / 96 / 84 | 10,801 / 10,475 / 10,638 |
| ee8b9113 | 4 | 7,000 | 5,983 / 6,186 / 6,110 | 762 / 721 / 791 | 1,384 / 1,139 / 1,327 | 1,565 / 1,502 / 1,579 | 86 / 81 / 87 | 11,149 / 10,883 / 11,095 |
| ee8b9113 | 4 | 10,000 | 6,290 / 5,934 / 5,873 | 2,343 / 2,884 / 2,966 | 5,112 / 6,095 / 6,357 | 1,549 / 1,651 / 1,708 | 96 / 101 / 106 | 12,696 / 12,658 / 13,041 |
| 882db9df | 16 | 600 | 550 / 546 / 550 | 532 / 545 / 541 | 934 / 1,212 / 1,073 | 11,036 / 11,683 / 11,183 | 168 / 194 / 180 | 125,844 / 124,911 / 124,208 |
| 882db9df | 16 | 900 | 804 / 826 / 811 | 635 / 590 / 856 | 2,458 / 1,393 / 2,523 | 9,608 / 9,991 / 10,268 | 157 / 170 / 168 | 120,044 / 107,964 / 133,519 |
| ee8b9113 | 16 | 2,000 | 1,794 / 1,786 / 1,815 | 512 / 512 / 512 | 618 / 618 / 618 | 2,824 / 3,099 / 2,891 | 108 / 125 / 110 | 21,123 / 20,989 / 21,178 |
| ee8b9113 | 16 | 3,000 | 2,705 / 2,688 / 2,723 | 518 / 518 / 514 | 696 / 672 / 639 | 2,735 / 2,714 / 2,563 | 111 / 110 / 102 | 27,103 / 27,128 / 26,991 |
| ee8b9113 | 16 | 4,500 | 3,967 / 3,952 / 3,995 | 676 / 594 / 692 | 881 / 831 / 954 | 2,411 / 2,342 / 2,436 | 97 / 95 / 99 | 26,501 / 26,860 / 26,668 |
| ee8b9113 | 16 | 6,000 | 3,972 / 4,426 / 4,069 | 2,023 / 1,712 / 2,556 | 5,276 / 3,998 / 5,014 | 2,568 / 2,349 / 2,580 | 139 / 120 / 128 | 30,542 / 30,489 / 30,796 |

882db9df reached 1,200 on 16 peers only in its second run. It booked 743 a second, at a p50 of 2,621 ms and a p99 of 6,685.
On ee8b9113 a booking took 610 to 653 bytes of a block's body, and weighed 952 to 1,000.

### The second race

| commit | peers | offered a second | booked a second | p50, ms | p99, ms | all peers' CPU, µs | driver's CPU, µs | bytes sent |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 882db9df | 4 | 400 | 363 / 369 / 352 | 541 / 528 / 522 | 823 / 729 / 635 | 7,062 / 5,787 / 6,229 | 169 / 151 / 150 | 38,526 / 35,865 / 37,475 |
| 882db9df | 4 | 600 | 551 / 544 / 540 | 557 / 553 / 586 | 958 / 954 / 1,327 | 6,602 / 5,851 / 6,398 | 154 / 142 / 145 | 41,488 / 40,339 / 41,748 |
| 882db9df | 4 | 800 | 729 / 728 / 734 | 561 / 1,352 / 709 | 1,122 / 2,671 / 2,523 | 6,113 / 6,080 / 6,243 | 137 / 153 / 165 | 39,605 / 47,222 / 43,241 |
| 882db9df | 4 | 1,000 for 30 s | 941 / 938 / 935 | 836 / 709 / 737 | 3,752 / 15,139 / 3,932 | 6,668 / 6,409 / 6,232 | 134 / 157 / 131 | 58,744 / 58,573 / 58,222 |
| 470cfb4b | 4 | 5,000 | 4,679 / 4,689 / 4,568 | 193 / 185 / 187 | 301 / 295 / 297 | 1,440 / 1,297 / 1,399 | 81 / 79 / 80 | 8,177 / 8,303 / 8,266 |
| 470cfb4b | 4 | 7,000 | 6,439 / 6,585 / 6,537 | 213 / 207 / 218 | 506 / 324 / 436 | 1,246 / 1,244 / 1,259 | 76 / 72 / 79 | 8,623 / 8,822 / 8,535 |
| 470cfb4b | 4 | 8,500 | 7,807 / 7,821 / 7,813 | 223 / 227 / 238 | 371 / 379 / 408 | 1,194 / 1,177 / 1,208 | 80 / 78 / 83 | 9,071 / 9,169 / 8,860 |
| 470cfb4b | 4 | 10,000 | 8,854 / 9,211 / 8,557 | 291 / 303 / 422 | 1,155 / 799 / 1,704 | 1,101 / 1,104 / 1,198 | 81 / 80 / 91 | 10,162 / 9,700 / 11,181 |
| 882db9df | 16 | 450 | 399 / 409 / 403 | 522 / 524 / 518 | 758 / 782 / 635 | 11,550 / 10,790 / 10,572 | 180 / 162 / 174 | 107,757 / 104,987 / 99,329 |
| 882db9df | 16 | 600 | 530 / 544 / 559 | 528 / 545 / 541 | 819 / 1,212 / 1,155 | 10,715 / 10,354 / 10,819 | 164 / 159 / 168 | 109,717 / 123,689 / 120,501 |
| 882db9df | 16 | 750 | 700 / 681 / 665 | 557 / 582 / 582 | 1,647 / 1,868 / 2,490 | 10,127 / 10,157 / 10,919 | 155 / 159 / 185 | 119,645 / 126,345 / 126,554 |
| 470cfb4b | 16 | 3,000 | 2,761 / 2,756 / 2,775 | 208 / 203 / 204 | 315 / 307 / 313 | 2,439 / 2,280 / 2,356 | 95 / 96 / 96 | 15,948 / 15,909 / 15,862 |
| 470cfb4b | 16 | 4,500 | 4,226 / 4,129 / 4,200 | 236 / 228 / 228 | 352 / 344 / 340 | 2,051 / 1,986 / 1,987 | 87 / 85 / 87 | 18,033 / 17,557 / 17,756 |
| 470cfb4b | 16 | 5,250 | 4,835 / 4,890 / 4,834 | 251 / 260 / 279 | 373 / 393 / 457 | 1,953 / 1,977 / 2,039 | 83 / 85 / 88 | 19,335 / 19,295 / 18,947 |
| 470cfb4b | 16 | 6,000 | 5,534 / 5,388 / 5,464 | 276 / 305 / 362 | 455 / 532 / 606 | 1,805 / 1,879 / 1,924 | 75 / 81 / 85 | 19,543 / 19,851 / 20,048 |

The `freight` workload, with moves, cancellations, searches and pallets, ran on 8 cores:

| commit | peers | offered a second | booked a second | p50, ms | p99, ms | all peers' CPU, µs | driver's CPU, µs | bytes sent |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 882db9df | 4 | 400 | 345 / 351 / 356 | 522 / 524 / 524 | 999 / 967 / 856 | 6,147 / 6,616 / 6,028 | 230 / 245 / 225 | 39,846 / 40,529 / 40,212 |
| 470cfb4b | 4 | 400 | 350 / 346 / 350 | 157 / 158 / 162 | 430 / 414 / 428 | 3,003 / 3,220 / 3,325 | 220 / 223 / 231 | 7,937 / 8,051 / 7,995 |

### A light load

20 a second, on 4 peers and 4 cores.

| commit | race | p50, ms | p99, ms | plain p50, ms | plain p99, ms |
| --- | --- | --- | --- | --- | --- |
| 882db9df | first | 453 / 459 / 455 | 610 / 614 / 614 | 128 / 128 / 122 | 224 / 230 / 228 |
| ee8b9113 | first | 422 / 424 / 451 | 598 / 606 / 602 | 125 / 122 / 126 | 224 / 225 / 227 |
| 882db9df | second | 432 / 471 / 461 | 614 / 610 / 610 | 138 / 113 / 117 | 226 / 223 / 220 |
| 470cfb4b | second | 129 / 121 / 122 | 258 / 229 / 385 | 133 / 116 / 122 | 222 / 222 / 222 |

### 500 requests for 240 places

4 peers had 12 cores in the first race, and 8 in the second. A run has three contests. Blocks and waits are of the worst, and wins are of all three.

| commit | race | for | blocks with winners | last answer, ms | wins by broker |
| --- | --- | --- | --- | --- | --- |
| 882db9df | first | doors | 12 / 10 / 12 | 3,473 / 4,063 / 4,063 | 156, 119, 203, 242 / 139, 215, 199, 167 / 159, 219, 211, 131 |
| ee8b9113 | first | doors | 3 / 3 / 3 | 856 / 864 / 860 | 285, 182, 69, 184 / 194, 191, 112, 223 / 222, 138, 219, 141 |
| 882db9df | second | doors | 12 / 12 / 11 | 3,260 / 4,456 / 3,064 | 157, 180, 208, 175 / 161, 229, 206, 124 / 247, 178, 98, 197 |
| 470cfb4b | second | doors | 3 / 3 / 3 | 659 / 664 / 672 | 190, 136, 294, 100 / 175, 183, 210, 152 / 120, 192, 209, 199 |
| 882db9df | first | pallets | 33 / 33 / 32 | 7,864 / 8,061 / 7,602 | 159, 232, 204, 125 / 159, 213, 232, 116 / 169, 143, 145, 263 |
| ee8b9113 | first | pallets | 3 / 3 / 3 | 860 / 799 / 856 | 70, 137, 256, 257 / 231, 54, 215, 220 / 294, 299, 72, 55 |
| 882db9df | second | pallets | 32 / 32 / 32 | 7,668 / 7,668 / 7,864 | 113, 198, 261, 148 / 200, 136, 187, 197 / 249, 113, 247, 111 |
| 470cfb4b | second | pallets | 3 / 2 / 3 | 852 / 655 / 803 | 182, 224, 124, 190 / 253, 118, 123, 226 / 276, 102, 118, 224 |

### Plain keys

`scripts/measure`, for 6 s at one rate each. The first race:

| commit | peers | namespace | offered a second | committed a second | p50, ms | p99, ms | client's CPU, µs | bytes that a peer receives | a peer's CPU, µs |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 882db9df | 4 | open | 30,000 | 28,228 / 28,085 / 27,963 | 268 / 274 / 260 | 422 / 420 / 403 | 141 / 147 / 138 | 285 / 287 / 285 | 43.5 / 44.3 / 43 |
| ee8b9113 | 4 | open | 30,000 | 27,371 / 28,079 / 28,089 | 258 / 257 / 281 | 406 / 399 / 434 | 139 / 140 / 148 | 288 / 282 / 282 | 41.9 / 42 / 44.8 |
| 882db9df | 4 | held | 18,000 | 16,852 / 16,324 / 16,376 | 281 / 295 / 287 | 471 / 469 / 444 | 151 / 177 / 162 | 911 / 905 / 901 | 66.9 / 75 / 70.8 |
| ee8b9113 | 4 | held | 18,000 | 16,777 / 16,384 / 16,825 | 276 / 272 / 279 | 461 / 446 / 465 | 152 / 150 / 152 | 899 / 913 / 918 | 65.9 / 65.3 / 66.8 |
| 882db9df | 16 | open | 16,000 | 15,040 / 14,892 / 14,959 | 257 / 258 / 259 | 381 / 387 / 391 | 148 / 149 / 148 | 210 / 206 / 209 | 28.4 / 28.9 / 28.6 |
| ee8b9113 | 16 | open | 16,000 | 14,970 / 14,972 / 14,989 | 252 / 253 / 258 | 383 / 375 / 383 | 142 / 141 / 147 | 205 / 214 / 210 | 27.4 / 27.1 / 28.2 |
| 882db9df | 16 | held | 10,000 | 9,353 / 9,082 / 9,307 | 262 / 262 / 268 | 403 / 393 / 434 | 156 / 164 / 161 | 683 / 700 / 689 | 46.2 / 48.5 / 48.1 |
| ee8b9113 | 16 | held | 10,000 | 9,412 / 9,369 / 9,374 | 256 / 264 / 261 | 385 / 393 / 391 | 160 / 165 / 160 | 686 / 684 / 694 | 45.9 / 46.9 / 46.5 |

The second:

| commit | peers | namespace | offered a second | committed a second | p50, ms | p99, ms | client's CPU, µs | bytes that a peer receives | a peer's CPU, µs |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 882db9df | 4 | open | 30,000 | 28,153 / 28,154 / 28,057 | 266 / 257 / 255 | 424 / 395 / 395 | 139 / 133 / 136 | 285 / 284 / 284 | 42.8 / 41.5 / 42.2 |
| 470cfb4b | 4 | open | 30,000 | 28,119 / 28,105 / 28,080 | 246 / 256 / 256 | 389 / 397 / 391 | 128 / 135 / 136 | 282 / 284 / 284 | 39.9 / 41.2 / 41.4 |
| 882db9df | 4 | held | 18,000 | 16,741 / 16,900 / 16,825 | 287 / 281 / 281 | 469 / 455 / 442 | 164 / 150 / 156 | 917 / 910 / 902 | 70 / 65.8 / 67.9 |
| 470cfb4b | 4 | held | 18,000 | 16,836 / 16,908 / 16,961 | 266 / 264 / 276 | 453 / 463 / 444 | 137 / 137 / 154 | 910 / 899 / 905 | 60.6 / 60.6 / 66 |
| 882db9df | 16 | open | 16,000 | 15,007 / 14,989 / 14,949 | 249 / 249 / 252 | 371 / 369 / 373 | 140 / 139 / 143 | 212 / 211 / 207 | 27.5 / 27.6 / 28 |
| 470cfb4b | 16 | open | 16,000 | 15,025 / 15,155 / 15,013 | 234 / 251 / 251 | 354 / 379 / 371 | 124 / 138 / 142 | 213 / 209 / 216 | 24.5 / 26.7 / 27.7 |
| 882db9df | 16 | held | 10,000 | 9,266 / 9,039 / 9,364 | 270 / 257 / 272 | 412 / 397 / 418 | 163 / 154 / 165 | 687 / 689 / 678 | 48.4 / 46.5 / 47.4 |
| 470cfb4b | 16 | held | 10,000 | 9,290 / 9,387 / 9,453 | 253 / 249 / 253 | 381 / 373 / 369 | 150 / 147 / 150 | 683 / 695 / 681 | 45 / 43.3 / 43.9 |
