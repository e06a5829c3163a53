# Earlier runs of plain bookings

This is the performance page of release 882db9df, unchanged but for its links. Every run is of plain keys, and none is of appointments.
[docs/performance.md](../../docs/performance.md) has the present figures.

On 12 cores shared with the load, 4 peers committed about 39,000 bookings a second and 16 peers 22,000, at a p99 of about 2.5 s. Those are medians of [seven runs of 17a9f70](cost-of-the-fixes.md#the-later-fixes),
which ranged from 34,000 to 45,000, and from 20,000 to 24,000. **No figure on this page is of the present code.** Each names the commit that it was measured on or, with "by", the one that first recorded it.
That journal also has later commits, up to 448b76b, at lower rates.
On 3b3d68d, 3,000 peers on 88 two-core machines, with a tenth of the stake lying, took 1,000 a second at a p99 of 1.3 s and 4,000 at 1.9 s. At 7,000 the p99 was about 3 s, and an epoch's end cost half a minute of delay and some refusals.
**So the goal of 40,000 a second on 20,000 peers, at 2 s, is missed by far.** [fixed-cost](fixed-cost.md) has every run, and what we would try next.

The reads' waits on this page are from before reads were proved fresh. On dff0bf0 a read that names no height took about 0.3 s, and a booking with a fallback and no request key
about 0.5 s. So did every freight appointment, with a request key or without. Other bookings of plain keys, and reads that name a height, took what they had: [cost-of-the-fixes](cost-of-the-fixes.md) has the runs.

## How a rate is counted

A rate is committed transactions a second from the `bookings` workload, with its reads on top. Load is open-loop, so a slow
store does not slow its own load. A booking's wait runs from when it was due until its receipt has been verified. One that fails,
or whose fate is unknown, is infinitely slow, so a p99 of ∞ means that over one in a hundred did.

`bench` books [literally](../../crates/client/src/txn/request.rs), as a trace says, so none of its bookings waits for a proof of freshness, though a fifth have a fallback.
A program's bookings with a fallback and no request key do, and [miss the aims for the p99](../bugs/client/bookings-behind-proofs.md) in the simulation. No rate here is of those, or of freight.

## With the coded payload

Blocks now travel as [one erasure-coded payload](../decisions/payload.md). 28f5b08 is the last commit before that work. Every part of this page after this one is of the earlier path, and has not been run again.

### One machine

28f5b08 and 28540de ran in turn on a 32-core VM, three times each, for 10 s on 12 cores (6 s at 100 a second). Each cell is a p50 and a p99, in ms. Every history passed `check`.

| peers | offered | 28f5b08 | 28540de | which committed, a second |
| --- | --- | --- | --- | --- |
| 4 | 47,500 | 422, 1,028 / 655, ∞ / 461, ∞ | 561, 2,261 / 451, 901 / 387, 1,012 | 41,538 / 45,207 / 45,228 |
| 16 | 26,500 | 1,360, ∞ / 938, ∞ / 999, ∞ | 942, 2,507 / 500, 909 / 438, 1,368 | 22,406 / 25,171 / 24,309 |
| 4 | 100 | 120, 227 / 126, 224 / 129, 223 | 126, 228 / 133, 227 / 131, 229 | |
| 16 | 100 | 137, 236 / 140, 234 / 127, 234 | 134, 233 / 126, 234 / 135, 231 | |

The new path refused nothing in any run, and the old did in five of six at these rates. The new was slower in its first run with 4 peers, and by a few ms with 4 peers at 100 a second.
**45,000 a second on 4 peers, and 25,000 on 16, each met a p99 of 1 s in only one run of three.** [one-machine](one-machine.md) has what was changed, and a race on another machine.

### 88 machines

3,000 peers ran on 88 two-core VMs in four sites, with a pool of about 880, crews of five, 1,024 shards and a tenth of the stake lying. Each cell is a single run, and single runs there differ by a fifth or more.
Each gives a p50 and a p99, in seconds. The last two columns shared their machines. From dd11f19 on, the liars also tell the lies about shreds, and propose payloads of 8 MiB.

| offered | 28f5b08 | dd11f19 | 6c9f94d | 3b3d68d |
| --- | --- | --- | --- | --- |
| 1,000 | 1.47, 2.9 | 0.95, 2.0, and 1.04, 2.6 | 0.71, 1.26, and 0.67, 1.36 | 0.73, 1.34, and 0.68, 1.25 |
| 3,000 | 1.78, 4.2 | 1.76, ∞: an epoch began | 0.86, 1.58 | |
| 4,000 | | commits 2,415 | | 0.96, 1.87 |
| 5,000 | commits 1,823, and sends 710 KB for each | | 1.11, 4.8, for 185 s across an epoch's end | |
| 7,000 | | | 1.34, 3.6, for 30 s | 1.29, 7.1, for 190 s across an epoch's end. 0.4% were refused, and it sent 159 KB a commit |
| 12,000 | | commits 4,161 | | |
| 21,000 | | | commits 7,868, at 150 KB each | |

The last two runs passed `check` with every machine's history, at 3.2 and 2.1 million operations. Below, a figure that names no commit was recorded by 28540de.

| target | | reached |
| --- | --- | --- |
| 88 machines: 7,000/s at p99 <= 2 s | **missed** | above |
| 88 machines: 1,000/s at p99 <= 1 s | **missed** | 1.25 to 1.36 s |
| 88 machines, at three times capacity: goodput and bytes hold, and latency is normal 5 s later | **missed** | the first two held, and latency took 10 s |
| no member sends over three times the median | met over 190 s | 2.5 times. Over 30 s it was 4.4 times |
| a race of 500 brokers ends within 2 s, with even wins | **missed** | 2.0, 2.4 and 1.2 s, amid 3,500 a second. The unevenness among machines was 1.7, where chance gives 1 |
| a seat at the peak: 600 MB | met | 263 MB at 7,000 a second, and 357 in the overload |
| 14,000/s and 40,000/s on more machines | not run | the rung of 88 does not hold |
| a booking weighs about 100 bytes | met | 97 (by d58aeb9), in blocks of 8,000. In blocks of 1,400 from 3,000 brokers it was [about 300](../decisions/payload.md) |
| a seat decodes and decides one in 3 µs | **missed** | 3.6 µs ([one-machine](one-machine.md)) |
| a peer outside the pool spends 0.3 ms on a block | **missed** | 0.58 ms when last measured ([quiet-peers](../decisions/quiet-peers.md), by 8923a2b) |
| 1,000 writes a second to one key | met | a p99 of 228 ms, each at its first attempt, before the present limiter (by ee6f4e3) |
| held bookings: 90% of the open rate, at 1.2 times the bytes | **missed** | 9,000 against 14,000 a second, at 3.1 times the bytes ([held](../decisions/held.md), c6995da) |
| 1,000 peers on 32 cores, overload among 600, and memory over an hour | not run | |

## The last runs of the earlier path

These are on the machine that the next part describes, for 30 s each. Times are in ms, and every history passed `check`. 203412b and 7f5474c ran in turn, three times each.
The first is from before the code was tidied, so the tidying cost nothing that shows. Later 7149325 and 8b39475 ran in turn, **on a busy host**: its cores waited 70, 44 and 33 s
in the first's runs, and 141, 13 and 1 s in the second's. Only that last run met the targets, and the race says little of which is quicker.

| peers | offered | commit | committed a second | p50 | p99 | reads' p99 | a peer's CPU, µs a commit | its memory, MB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 4 | 31,000 | 203412b | 30,213 / 30,211 / 30,161 | 430 / 257 / 324 | 1,139 / 449 / 786 | 356 / 70 / 243 | 57 / 54 / 56 | 733 to 787 |
| 4 | 31,000 | 7f5474c | 30,238 / 30,269 / 30,152 | 266 / 297 / 247 | 449 / 700 / 414 | 70 / 152 / 59 | 53 / 55 / 51 | 490 to 507 |
| 4 | 31,000 | 7149325 | 24,789 / 29,949 / 28,471 | 1,303 / 504 / 651 | ∞ / 2,081 / ∞ | ∞ / ∞ / ∞ | 64 / 54 / 57 | 543 to 581 |
| 4 | 31,000 | 8b39475 | 27,142 / 29,662 / 30,164 | 799 / 426 / 241 | ∞ / ∞ / 410 | ∞ / ∞ / 65 | 57 / 55 / 50 | 431 to 461 |
| 16 | 14,500 | 203412b | 13,872 / 14,150 / 14,157 | 371 / 295 / 334 | ∞ / 909 / 659 | 140 / 86 / 84 | 42 / 39 / 40 | 399 to 409 |
| 16 | 14,500 | 7f5474c | 14,204 / 14,164 / 14,084 | 279 / 297 / 264 | 420 / 725 / 485 | 54 / 127 / 69 | 37 / 38 / 36 | 253 to 263 |
| 16 | 14,500 | 7149325 | 13,052 / 14,052 / 13,880 | 1,020 / 586 / 614 | ∞ / 1,221 / ∞ | 803 / 446 / 692 | 43 / 39 / 39 | 285 to 359 |
| 16 | 14,500 | 8b39475 | 13,651 / 14,027 / 14,157 | 737 / 430 / 279 | ∞ / 1,163 / 461 | 762 / 348 / 68 | 38 / 38 / 36 | 226 to 298 |
| 16 | 100 | 203412b | 99 / 100 / 99 | 139 / 136 / 137 | 236 / 236 / 236 | 9 / 7 / 9 | | 55 |
| 16 | 100 | 7f5474c | 101 / 96 / 94 | 139 / 139 / 141 | 236 / 240 / 237 | 8 / 9 / 7 | | 54 |
| 16 | 100 | 7149325 | 95 / 96 / 98 | 164 / 156 / 152 | 283 / 266 / 257 | 23 / 14 / 12 | | 51 to 53 |
| 16 | 100 | 8b39475 | 97 / 98 / 100 | 184 / 142 / 138 | 324 / 245 / 236 | 39 / 11 / 10 | | 48 |

With 1,000 peers and 2 million keys, 7149325 and 29e9fa5 ran in turn on a busy host, whose cores waited 71 to 233 s a run. Of 3,100 a second, the first committed 1,665, 2,010 and 2,092,
and the second 2,000, 2,226 and 2,528. Both refused over 1% every time. On quieter hosts 9266307 had committed 2,756 to 2,899, and we did not race that against these, so a loss since then is not ruled out.
[leaders](../decisions/leaders.md) has its runs, and a race on ten machines in four sites with a tenth of the stake lying. There the p99 at 1,500 a second went from 909 to 950 ms to between 602 and 991.

### The whole story on one machine

`scripts/peak 300 1500` tells the goal's story on one machine: 300 peers, a tenth of the stake lying, a race of 500 brokers every 20 s, a newcomer, and then 30 honest peers killed at once.
In one run of 7f5474c, with no keys preloaded, nothing failed and every key read back. The p99 was 1.76 s, and 2.2 s in the worst 10 s, which came before the kill.
Reads had a p99 of 0.22 s and were at most 1.9 s stale. The slowest racer waited 1.7 s, and the newcomer served after 1.7 s. A kill keeps unsynced writes, so this is not a loss of power.

## On one machine

From here on, the baseline is 5ffd827 and "today" is 2f56efd. They ran in turn, three times each, on a 32-core AMD EPYC VM without AVX-512 IFMA. Each run is 30 s on a fresh federation
with a new seed. Three ran side by side on one disk: 4 peers and their load on 12 cores, 16 peers on 12, and the runs at 6,000 and at 100 on the other 8.
All 36 histories passed `check`, and no operation ended as unknown. About one booking in 40 writes nothing, so a little more is offered than is to be committed.

Every run is shown, in order, and times are in ms. **The VM's host was busy at first.** Its cores waited 388 s in all during today's first turn, and 2 and 3 s in the others.
In the baseline's turns they waited 141, 72 and 6 s, so the third turn is the fairest comparison.

| peers | offered | | committed a second | p50 | p99 | reads' p99 | failed |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 4 | 20,000 | baseline | 14,122 / 13,455 / 15,400 | 1,466 / 1,491 / 971 | ∞ / ∞ / ∞ | ∞ / ∞ / ∞ | 156,103 / 165,231 / 89,852 |
| 4 | 20,000 | today | 19,384 / 19,555 / 19,517 | 348 / 195 / 193 | 1,090 / 303 / 297 | 461 / 28 / 24 | 0 / 0 / 0 |
| 4 | 31,000 | baseline | 11,486 / 16,227 / 16,241 | ∞ / 2,949 / 2,474 | ∞ / ∞ / ∞ | ∞ / ∞ / ∞ | 553,564 / 402,879 / 394,685 |
| 4 | 31,000 | today | 24,636 / 29,752 / 30,143 | 1,384 / 348 / 295 | ∞ / 1,802 / 676 | ∞ / ∞ / 223 | 145,104 / 9,033 / 0 |
| 16 | 100 | baseline | 99 / 98 / 95 | 166 / 137 / 136 | 418 / 240 / 237 | 31 / 6 / 6 | 0 / 0 / 0 |
| 16 | 100 | today | 98 / 97 / 96 | 193 / 138 / 137 | 334 / 237 / 238 | 37 / 9 / 8 | 0 / 0 / 0 |
| 16 | 6,000 | baseline | 4,831 / 5,024 / 5,461 | 1,270 / 1,106 / 553 | ∞ / ∞ / ∞ | 1,204 / 1,606 / 1,270 | 25,830 / 19,106 / 5,783 |
| 16 | 6,000 | today | 5,810 / 5,862 / 5,860 | 410 / 226 / 223 | 1,221 / 336 / 332 | 537 / 34 / 32 | 0 / 0 / 0 |
| 16 | 11,000 | baseline | 7,897 / 7,999 / 8,797 | 1,589 / 1,384 / 1,237 | ∞ / ∞ / ∞ | 1,155 / 1,122 / 1,401 | 76,600 / 64,376 / 52,976 |
| 16 | 11,000 | today | 10,577 / 10,793 / 10,784 | 444 / 244 / 234 | 1,327 / 360 / 344 | 471 / 33 / 30 | 0 / 0 / 0 |
| 16 | 14,500 | baseline | 7,742 / 9,586 / 9,795 | 2,359 / 1,729 / 1,860 | ∞ / ∞ / ∞ | 1,294 / 1,499 / 2,408 | 178,360 / 132,729 / 124,837 |
| 16 | 14,500 | today | 12,281 / 14,118 / 14,151 | 1,130 / 381 / 330 | ∞ / 840 / 618 | 1,008 / 206 / 108 | 37,470 / 0 / 0 |

![A booking's p99 against the offered rate. Dots are runs, lines join medians, and the dotted line is the target of 1 s](latency.svg)

Today's second run of 4 peers at 31,000 missed on a quiet host. An hour earlier, 9bf7bff with 203412b met both targets three times out of three: 30,189 to 30,316 a second
at 426 to 618 ms, and 14,148 to 14,190 at 635 to 807 ms. The two were not raced, so we cannot say whether that is chance or a loss. Keepers' work grows as the store fills, so a longer run
may hold less. [speed-of-clients](speed-of-clients.md) has those runs, and those of `--profile dist`, which is quicker.

A tuned etcd 3.4.23 of three members was offered 10,000 a second for 30 s on 12 cores of such a VM. It did not hold that in any of three runs: its p50 was 1.8 to 2.3 s,
and over 1% failed. With the prototypes it held it, so we suspect the set-up, and the targets still take etcd as 10,000.

### 1,000 peers

1,000 peers of 1,000 brokers kept 20 million keys, on 48 GB of disk. Each run settled for 15 s and then took each rate for 25 s. Today the load had one core to itself
and the peers 31, and e3b8046 shared all 32. The baseline was not run at this size. Every history passed `check`.

| offered | commit | committed a second | p50 | p99 | reads' p99 | failed |
| --- | --- | --- | --- | --- | --- | --- |
| 1,000 | e3b8046 | 927 | 922 | 2,228 | 938 | 0 |
| 2,000 | e3b8046 | 1,158 | 3,654 | ∞ | 2,572 | 15,652 |
| 3,000 | e3b8046 | 924 | ∞ | ∞ | ∞ | 51,204 |
| 2,000 | today | 1,823 / 1,831 / 1,905 | 1,036 / 938 / 905 | 2,163 / 1,942 / 1,442 | 109 / 95 / 90 | 278 / 0 / 0 |
| 3,100 | today | 2,737 / 2,856 / 2,880 | 1,810 / 1,630 / 1,524 | ∞ / 4,063 / 3,277 | 276 / 165 / 143 | 2,612 / 0 / 0 |
| 3,100 again, in the first run | today | 2,541 | 3,162 | ∞ | 958 | 6,425 |

The cores run out. At 3,100 a second 29.4 were busy: 8.2 with transactions' signatures, 3.4 with pairings, 2.0 with hashing, 5.9 in the kernel (1.7 of them clearing pages), and 9.9 with
everything else. [thin-blocks](../decisions/thin-blocks.md) has what was raced.

### As the network grows

One run each of today, with no keys preloaded: 10 s idle, and then 12 s at 100 a second. Memory is resident, and counts the program's own pages, which all peers share.

| peers | vote and certificate messages a block, idle and loaded | the median peer off duty: share of a core, idle and loaded | its memory when idle |
| --- | --- | --- | --- |
| 500 | 2,756 and 2,622 | 0.24% and 0.80% | 29 MB |
| 2,000 | 3,024 and 2,905 | 0.23% and 0.51% | 31 MB |

Under load the larger made 3.1 blocks a second and the smaller 4.6, which is why its peers did less.

## CPU by role

Medians from the runs of 4 and 16 peers, in µs for each commit. All but the last column are for one peer, which here has a seat and keeps every shard.
The four roles are the time that their threads were *busy*, which includes waiting for a core or the disk, so they can add up to more than the CPU.
The baseline was overloaded at both rates, so its figures include work on bookings that failed.

| | agreement's thread | its workers | journal | keepers and their workers | the peer's CPU | bytes received | the load's CPU |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 4 peers at 20,000, baseline | 8.3 | 63 | 8.6 | 76 | 94 | 482 | 322 |
| today | 3.6 | 32 | 2.1 | 21 | 62 | 588 | 156 |
| 16 peers at 11,000, baseline | 12 | 118 | 10 | 58 | 66 | 480 | 283 |
| today | 4.7 | 39 | 2.0 | 12 | 42 | 493 | 155 |

The workers that check batches and folds are the largest part of a peer, and the load, which signs and verifies for every broker, takes two-fifths of the cores with 4 peers.
On one core of a Xeon with AVX-512 IFMA, with blocks of 7,600 bookings and no links, a seat spent 4.7 µs to decode and decide a booking and 1.2 on signatures (by f1f268c).
[budgets](budgets.md) sets each such cost beside its budget.
[speed](speed.md) and [speed-of-rows](speed-of-rows.md) have each bottleneck and what was tried.

## Where a booking's time goes

`bench` prints a p50 and a p99 for each stage. These are today's third runs, in ms. Blocks are at least 200 ms apart, so the wait for one is about 100.

| | 16 peers at 100 | 16 at 14,500 | 4 at 31,000 | 1,000 at 2,000 | 1,000 at 3,100 |
| --- | --- | --- | --- | --- | --- |
| waiting to start | 1.0, 3.8 | 1.5, 59 | 1.5, 79 | 0, 11 | 1, 37 |
| earlier attempts | 0, 0 | 0, 0 | 0, 0 | 0, 0 | 0, 0 |
| the verified read | 0.4, 7.1 | 8.0, 73 | 11, 168 | 3, 88 | 4, 137 |
| signing | 0, 0.2 | 0, 0.1 | 0, 0.1 | 0, 0 | 0, 0 |
| waiting for a block | 101, 200 | 102, 227 | 110, 217 | 370, 909 | 737, 2,572 |
| agreement and receipt | 32, 48 | 181, 346 | 142, 363 | 507, 679 | 753, 1,032 |
| verifying the receipt | 2.1, 5.2 | 2.6, 55 | 5.2, 87 | 1, 7 | 2, 56 |
| the whole booking | 137, 238 | 330, 618 | 295, 676 | 905, 1,442 | 1,524, 3,277 |

## On many machines

64 peers of 64 brokers ran on eight two-core AMD EPYC VMs, and the load on two more. They were in four sites 20 to 70 ms apart, with 4 million
keys and a tenth of the stake lying. Each row is a single run of 30 s at 1,500 a second.

| commit | p50 | p99 | counted on | history |
| --- | --- | --- | --- | --- |
| 50152c2 | 700 ms | 2,040 ms | both load machines | passed `check` |
| 909b4bf | 676 ms | 1,294 ms | one of the two | not checked |
| 9676c7d | 754 ms | 1,843 ms | one of the two | not checked |

Later runs had four-core machines for the load, and the same sites and liars. Each row is a single run of 30 to 36 s, and every key was preloaded.

| machines | peers | keys | commit | offered | committed | p50 | p99 | refused | reads' p99 | history |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 8 and 2 | 32 | 16 million | 4b1a444 | 6,000/s | 5,740/s | 0.63 s | 1.9 s | 0.2% | 0.10 s | passed `check` |
| 48 and 2 | 3,840 | 100 million | 4b1a444 | 2,000/s | 1,110/s | | ∞ | 22,000 in all | 0.43 s | not checked |
| 48 and 2 | 3,840 | 100 million | 28ba8ce, nearly | 3,000/s | 2,400/s | 1.9 s | ∞ | 5% | 0.46 s | not checked |
| 47 and 2, with churn | 3,840, of which 80 were down | 100 million | 91122de | 3,000/s | 2,600/s | 1.9 s | ∞ | 3% | 0.61 s | not checked |

[many-machines](many-machines.md) has those runs and the six faults that they showed. The VMs' traffic goes through tunnels that use their own cores,
they differ in speed by up to a factor of two, and some lost a fifth of their time to neighbours.

### Up to 133 machines

These have 3,000 brokers, 1,024 shards, crews of two and the same sites and liars. Each row is a single run. Its first 12 to 30 s are left out: a client that has just started has
no links yet, and its p99 was then 3 to 12 s. Rows without a commit are builds on the way to c764918, and all but 7149325's fold every 64 blocks. Settings were varied during the second and third.

| machines | peers | keys | commit | seconds | offered | committed | p50 | p99 | refused | history |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 48 | 96, with 4 keepers a shard | 20 million | 7149325 | 20 | 10,000/s | 9,850/s | 0.65 s | 1.5 s | | not checked |
| 48 | 3,840 | 100 million | 7149325 | 80 | 3,000/s | 2,470/s | 4.6 s | ∞ | 14% | not checked |
| 48 | 3,840 | 20 million | | 75 | 1,500/s | 1,480/s | 1.2 s | 2.9 s | | not checked |
| 48, with churn and races | 3,840 | 20 million | | 150 | 1,500/s | 1,460/s | 1.8 s | 6.3 s | 0.4% | the half that we looked at passed |
| 48, likewise, losing six | 3,840 | 100 million | | 240 | 1,500/s | 1,410/s | 2.2 s | ∞ | 3% | passed `check` |
| 84, with churn | 6,720 | 175 million | c764918 | 75 | 2,500/s | 2,470/s | 1.5 s | 3.9 s | | not checked |
| 133, with churn | 10,640 | 275 million | c764918 | 30 | 2,000/s | 2,050/s | 1.2 s | 2.5 s | | not checked |
| the same | | | | 30 | 4,000/s | 3,840/s | 1.5 s | 3.3 s | | not checked |
| the same | | | | 30 | 7,000/s | not counted | | ∞ | many | not checked |
| **the same, and races** | | | | **600** | 3,000/s | **2,950/s** | 1.5 s | **4.4 s** | 0.02% | passed `check` |

![A rate at each size at which nothing was refused](machines.svg)

No rate had a p99 under 2 s with 80 peers to a machine. The line would reach about 7,000 a second at 250 machines, which is an extrapolation.
**The rung of 250 was not run**, since the provider never had more than 139 machines to give.

The long run had a race of 500 brokers each minute, and epochs of 600 blocks. A newcomer served after 13.7 s. Then 14 of the 133 machines lost power and stayed down, and the load went on for a minute.
The worst 10 s after that had a p99 of 5.2 s, and nothing was refused. The worst of all came earlier, as an epoch began, when over 1% of 10 s of bookings were refused.
The provider took back one more machine during the run or its check. Every key that had been written was then read back. A ninth of those reads were refused as too many, and were made again more slowly.
The 2.86 million operations passed `check`, with 2.0 million commits.

![The p99 of each second's bookings in the long run](failure.svg)

| a machine's CPU in the long run, in cores | |
| --- | --- |
| following the log and agreement, of which checking certificates is 0.16 | 0.25 |
| links, and the VM's tunnel | 0.10 and 0.07 |
| deciding blocks and collecting votes | 0.08 |
| checking batches and folds | 0.05 |
| keepers | 0.06 |
| journals | 0.02 |

That is one machine, at 0.7 of its two cores. The median used one core, and the busiest 1.8.

## Every target of the earlier path

Unless the table says otherwise, a figure is of 2f56efd, or was recorded by 45195ec with its runs.

| target | | reached |
| --- | --- | --- |
| 4 peers on 12 cores: 30,000/s at p99 <= 1 s | met on a quiet host | 30,152 to 30,269/s at 0.41 to 0.70 s, in three runs of 30 s (7f5474c). On 8b39475, 30,164/s at 0.41 s in the one quiet run of three |
| 16 peers, likewise: 14,000/s | met on a quiet host | 14,084 to 14,204/s at 0.42 to 0.73 s, and 14,157/s at 0.46 s, likewise |
| 16 peers at 100/s: p99 <= 0.6 s, reads <= 20 ms | met on a quiet host; **reads miss it** since they are proved fresh | 0.24 s, and 7 to 10 ms, likewise. On 17a9f70, 0.23 s and 0.41 s |
| 1,000 peers on 32 cores, 20 million keys: 3,000/s at p99 <= 2 s | **missed** | 2,856 and 2,880/s at 4.1 and 3.3 s, and 3% refused in the other run. At 2,000 offered the p99 was 1.4, 1.9 and 2.2 s |
| a seat spends <= 25 µs on a transaction | met only without links | 15.6 µs alone, and about 2 more for folds. One of 16 peers spends 39 µs at 14,500/s, with its links and every shard |
| and <= 1.3 KB | met in a small store | 0.49 to 0.60 KB received. In shards of 2 million keys, folds alone are 0.30 KB and 1.9 µs at the mean seat ([speed-of-rows](speed-of-rows.md), by e086653) |
| <= 5,000 vote and certificate messages a block | met | 3,092 at most, with 500 to 2,000 peers |
| and at most a tenth more at 2,000 peers than at 500 | **missed**, narrowly | 10.4% more at 100/s: 2,693 and 2,972, in one run each (7f5474c) |
| idle and off duty: <= 0.2% of a core | **missed** | 0.24% among 500 peers and 0.26% among 2,000 (479ff7e), and 0.24% to 0.26% among 500 on 29e9fa5. [memory](memory.md) has what was tried |
| and <= 30 MB without rows | met | 25.7 MB among 500 peers and 27.2 MB among 2,000, of which 21 are the program (479ff7e) |
| a seat at peak: <= 300 MB | met, in one run of 30 s | 273 MB at 40,129/s and a p99 of 0.31 s, as one of 8 peers that each keep 8 shards, on all 32 cores of a Xeon (29e9fa5). It was 393 after 45 s on 479ff7e. With every shard it is 431 to 461 MB, as one of 4 at 31,000/s |
| at three times capacity: 80% goodput, flat memory, and usual latency 5 s after | **not always** | In six runs of c764918 and 29e9fa5, goodput over the minute was 86% to 99% of capacity, but its last 10 s were 72% to 93%. Memory was flat after 20 s, at 379 to 518 MB. In two runs the p99 was over 1 s at times for 12 s after ([races](../decisions/races.md#on-a-quieter-machine)) |
| 20,000 peers, 500 million keys: 40,000/s for 10 minutes at p99 <= 2 s, with churn and liars | **missed**, at half the size | 2,950/s at 4.4 s, with 10,640 peers and 275 million keys on 133 machines (c764918). The next four rows are of that run |
| reads then at p99 <= 0.5 s and at most 2 s stale; a race ends within 3 s | reads met, before they were proved fresh; the rest **missed** | 0.41 to 0.50 s on the six load machines. Staleness had a p99 of 2.6 s, and was 5.6 s at most. The slowest racer waited 3.8 s |
| a tenth of the machines lose power: p99 <= 5 s, nothing lost | **missed**, narrowly; nothing lost | 5.2 s in the worst 10 s |
| a new peer serves within 60 s at the peak | met at 3,000/s | 13.7 s |
| vote messages stay under 5,000, and a peer's work off duty does not grow with the network | met, as far as was seen | About 3,200 a block, from a sample of the machines. Checking certificates took 0.15 to 0.20 of a core for a machine's 80 peers, among 3,840, 6,720 and 10,640 |
| 2 billion keys on 1,000 one-core machines, with 4 GiB of memory and 8 GiB of disk for 20 peers | arithmetic, in part | By [scale.md](../../docs/design/scale.md), their 20 or so shards take 5.1 GB of disk and 1.6 GB of memory, before snapshots and the archive. The runs above say that one core is **not** enough for a seat at 40,000/s: it would need 1.4 |

## Repeating it

Each call starts a fresh federation, checks its history and prints one line. `HARBORLINE` names another binary, such as the baseline's,
and `VERBOSE=1` shows the stages. `scripts/monday` measures races and overload, and `scripts/idle` an idle peer.

```text
cargo build --release -p harborline
for rate in 20000 31000; do CORES=0-11 scripts/measure 4 $rate; done &
for rate in 11000 14500; do CORES=12-23 scripts/measure 16 $rate; done &
for rate in 6000 100; do CORES=24-31 scripts/measure 16 $rate; done; wait
export SETTLE_SECONDS=15 LOAD_CORES=0 CORES=1-31
SECONDS_EACH=25 DEV_FLAGS="--keys 20000000" scripts/measure 1000 2000 3100    # needs 50 GB of disk
for peers in 500 2000; do SECONDS_EACH=12 scripts/measure $peers 100; done
for peers in 500 2000; do scripts/idle $peers; done
scripts/peak 300 1500
cargo run --release -p harborline-sim -- 1 4 --timed
cargo run --release -p harborline-sim -- 1 --load --pool 200 --machines 88 --rates 3000,7000,10000
cargo run --release -p harborline-load --example budgets
(cd scripts/etcd && go build && taskset -c 0-11 ./etcd 10000)    # needs Debian's etcd-server
```

## The README's summary

| measured | bookings offered a second | p99 | runs | commit |
| --- | --- | --- | --- | --- |
| 4 peers and the load on 12 cores | 47,500 | 0.97 to 4.7 s, and in one run 2% failed | seven of 10 s | 17a9f70 |
| 16 peers and the load on 12 cores | 26,500 | 0.85 to 4.3 s | the same | the same |
| 16 peers and the load on 12 cores | 100 | 0.23 s | five of 10 s | the same |
| 3,000 peers on 88 machines in four sites, a tenth lying | 1,000 | 1.25 and 1.34 s | two phases of one | 3b3d68d |
| the same | 4,000 | 1.9 s | one of 25 s | the same |
| the same, across an epoch's end | 7,000 | 7.1 s, and 0.4% were refused | one of 190 s | the same |
| 10,640 peers on 133 machines, with churn, before blocks were erasure-coded | 3,000 | 4.4 s | one of ten minutes | c764918 |

Every rate above is for an *open* namespace, where a rival can write over a booking, though not unseen. The promise at the top needs a
[*held*](../../docs/reference/namespaces.md) one, which is what `harborline found` makes of `dock/`. Held bookings reached two-thirds of the open rate, at three times the bytes (c6995da), and quiet shards cost more.

Those are all `bench`'s bookings of plain keys, which wait for no proof of freshness. A program's booking that has a fallback and no request key does.
Each [took about 0.5 s](cost-of-the-fixes.md#sealing-a-load-only-on-fresh-reads) on 4 idle peers (dff0bf0), and a read that names no height 0.3 s. Their highest rate has not been measured, and in the simulation such bookings [miss the aims for the p99](../bugs/client/bookings-behind-proofs.md).
The runs on many machines are from before any read was proved fresh, and have not been repeated. No figure here is of the present code.
