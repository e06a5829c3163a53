# A member's limit, with instalments

## The question

Since [the last run on many machines](where-the-time-goes.md), Harborline has gained [a read index](../decisions/read-index.md), [payloads in instalments](../decisions/instalments.md), [dense proofs](../decisions/dense-forms.md) and [near proxies](../decisions/a-shorter-path.md).
What do they give members that have cores, a disk and a line of their own, and what limits such a member now?

One machine cannot say. Its members share cores and one disk, and their bytes cross no line, so receiving and checking a payload take either a few milliseconds or as long as the queue for a core.
68 voters are about the smallest pool that relays shreds and forwards reads, and each decides as much as one of 200 does. With a machine for each, and 32 for gateways and load, that is 100 machines of four cores.

## The answer

**Offered 40,000 a second, these members book 23,500 to 28,300, and 26,800 without instalments, dense proofs and near proxies. So those three show no gain in the limit.**
At 20,000 a second they cut a booking's bytes by about a sixth, gateways' and keepers' CPU by an eighth or more, and a seat's receiving and checking after the seal by two-fifths.
The limit is now deciding a full block, which seats begin only after its proposal, while a third of their cores' time is idle.

**Both aims are missed.** 10,000 a second had a p99 of 1.2 and 1.5 s, where 0.9 is wanted. At 40,000 a second, where none should be refused, 44 and 50% of calls were.
20,000 a second held for 120 s across an epoch's edge, at a p50 of 0.75 s and a p99 of 1.3 s. Below that rate the worst seconds came with leaders whose machines were starved.

## The runs

**This is 1,000 peers and 20 million keys, and not the full 20,000 and 2 billion.** There was no churn. A tenth of the stake lied, no peer, broker or request set an option, and the four sites were 20 to 70 ms apart.

```text
scripts/fleet run --hosts ... --place ... --dir ... --peers 1000 --loaders 32 --facilities 10000 --wait 300 --lead 4 \
  --dev-flags='--voters 68 --crew 1 --keepers 6 --shards 1024 --keys 20000000 --liars 10 --epoch-blocks 1000' \
  2000:5:appointments 2000:4:appointments 2000:11:appointments ... 40000:4:appointments 40000:11:appointments
```

| run, in order | program | load | check |
| --- | --- | --- | --- |
| A | 151c0185, which has all four changes | 15 s at each of five rates | complete, and passed: 1,464,916 commits |
| P | f0d838ea, which has only the read index | the same trace | complete, and passed: 1,447,588 |
| B | 151c0185 | the same rates, with a hold of 120 s more at 20,000 | complete, and passed: 3,737,699 |

Each run founded a new federation on the same machines, which were held for 24 minutes, or 159 core-hours. Both programs were optimized builds with 64 codegen units.
One run of P and two of the other cannot show a difference of a tenth, and no change was timed by itself.

**The hosts were oversubscribed, so the rates are lower bounds.** The median member's VM lost 2 to 7% of its time to its host, a tenth lost 16 to 36% or more, and the worst 45 to 68%.
The cores were AMD EPYC, and differed in speed by up to 2.3 times. A member did not have quite all four: at the highest rate, nine other peers on its machine took 0.4, and tunnels, the kernel and our meters took 0.6.

Beside `scripts/fleet`, a throwaway script read each member's metrics and threads once a second, and ran `perf` on five peers for 5 s at a time. It was ready to found a machine again, and none needed that.

## The table

Rows are of run B, but for the highest rate, which is of A. Times are in seconds. Shares are of the cores' time until 90% had finished, as the median, 90% and worst. Set-up, load and read-back count only the 32 machines with load.

| phase | limit | half; 90%; last | user, % | system, % | stolen, % | on disk, % | idle, % | sent, Mbit/s | why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| founding, with shares of each machine's whole time | 5 | 33; 37; 42 | 40, 44, 51 | 4, 6, 8 | 2, 8, 31 | 0, 0, 0 | 51, 45, 26 | 2, 4, 11 | Waiting. The last three were over half idle |
| set-up: 78,800 facilities | 2 | 23; 26; 28 | 8, 10, 11 | 8, 10, 11 | 3, 10, 14 | 0, 0, 0 | 81, 69, 67 | 12, 14, 15 | Waiting: the script makes 250 at a time on each machine |
| the load: 3.9 million requests | 200 | 251; 259; 260 | 26, 28, 30 | 15, 16, 17 | 6, 13, 16 | 0, 0, 0 | 54, 45, 40 | 22, 33, 38 | Waiting. Refused callers tried for 60 s |
| read-back: 3.7 million | 6 | 145; 206; 322 | 23, 26, 27 | 22, 24, 24 | 6, 14, 22 | 0, 0, 0 | 49, 38, 30 | 57, 63, 74 | Not traced. The last had the usual work and speed, and was 12% stolen |
| **one booking in the hold**, with members' machines | 0.25 | typical 0.75; **p99 1.3** | 26, 30, 40 | 19, 21, 24 | 5, 21, 45 | 0, 0, 0 | 47, 33, 14 | 170, 212, 256 | Slower machines. Five gateways' machines, 12 to 24% stolen, had 58% of the slowest 1% |
| gateways' machines meanwhile | | | 30, 35, 38 | 18, 19, 20 | 6, 19, 26 | 0, 0, 0 | 44, 30, 26 | 25, 35, 45 | |
| **the highest rate**, with members' machines | 55,000 calls a second | 30,200, of which 28,300 booked | 34, 43, 51 | 21, 25, 27 | 5, 28, 54 | 0, 0, 0 | 34, 16, 6 | 224, 342, 427 | Rounds of 335 ms |
| gateways' machines meanwhile | 42,000 | | 41, 48, 49 | 24, 26, 28 | 3, 17, 28 | 0, 0, 0 | 30, 17, 10 | 43, 56, 62 | |

At the highest rate, the median member computed on 1.2 cores, sent 199 Mbit/s, wrote its WAL for 6% of the time, and had 2.4 threads waiting for a core. In the hold those were 1.0, 151, 3% and 1.1.

### How the limits were counted

They are arithmetic, and assume that nothing is stolen. Those of the rate use today's costs, so less work would raise them.

- **One booking** crosses the network for 195 ms in its reads and commit, and about 95 in a read index. A near proxy saves about 54, and the CPU takes 13.
- **A member's machine** spent 2.2 cores on 30,200 calls a second, so four allow 55,000. The member alone spent 41 µs on each, which allows 97,000. A block holds 11,400 and takes 200 ms, which allows 57,000.
- **The line** is no limit. With all machines sending at once, the median sent 2,250 Mbit/s, which is ten times a member's machine's traffic at the highest rate. At that rate a round trip took 2.5 ms more than was set, and 41 at the p99.
- **Gateways' machines** spent 3.1 ms on each call in the hold, with their keepers, tunnels and drivers. So their 128 cores allow 42,000.
- **Founding** hashes 20 million rows at 1.07 µs on four cores. **Set-up** counts a facility as an appointment. **Read-back** counts 0.6 ms on 400 cores, to prove each booking and check it twice.

## Each rate

A row is the last 11 s of its step. A caller's wait includes its pauses after refusals, and is for ever if it gave up after 60 s. Up to 8% of requests found their doors taken, and are in neither the bookings nor the waits.
Stages are means in ms, of the calls that were submitted. The batcher's three lie within the commit.

| offered | run | booked | p50; p99, s | calls refused | round | freshness | reads | commit | queued | sealed | notarized | a seat's receiving; checking | decided ahead |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2,000 | P | 2,029 | 0.58; 0.91 | none | 200 | 177 | 76 | 333 | 6 | 131 | 100 | 17; 4 | 90% |
| | A | 2,033 | 0.55; 0.78 | none | 200 | 159 | 69 | 316 | 5 | 132 | 94 | 17; 4 | 91% |
| | B | 2,004 | **0.62; 1.00** | none | 200 | 181 | 75 | 374 | 21 | 129 | 121 | 18; 5 | 88% |
| 10,000 | P | 9,958 | 0.73; 1.07 | none | 200 | 210 | 93 | 423 | 5 | 137 | 168 | 33; 15 | 93% |
| | A | 9,978 | **0.77; 1.48** | none | 201 | 257 | 94 | 475 | 42 | 148 | 165 | 20; 11 | 86% |
| | B | 10,516 | 0.71; **1.23** | none | 202 | 217 | 92 | 463 | 30 | 154 | 165 | 16; 11 | 91% |
| 20,000 | P | 19,471 | 0.97; 3.0 | 1% | 199 | 273 | 182 | 546 | 19 | 154 | 232 | 37; 28 | 86% |
| | A | 19,152 | 0.85; 2.7 | 0.2% | 196 | 294 | 150 | 609 | 78 | 165 | 217 | 18; 17 | 78% |
| | B | 19,254 | **1.12**; 2.3 | 0.1% | 216 | 322 | 136 | 717 | 76 | 183 | 313 | 24; 16 | 63% |
| | B, held | 19,286 | 0.75; 1.3 | 62 calls | 200 | 207 | 113 | 440 | 13 | 144 | 160 | 21; 13 | 89% |
| 30,000 | P | 26,236 | 1.9; never | 16% | 275 | 447 | 279 | 1,044 | 58 | 231 | 564 | 51; 50 | 3% |
| | A | 26,987 | 1.6; 53 | 15% | 279 | 388 | 256 | 1,012 | 189 | 251 | 400 | 40; 42 | 31% |
| | B | **24,765** | **2.1**; never | **18%** | 316 | 436 | 291 | 1,160 | 115 | 288 | 562 | 40; 50 | 35% |
| 40,000 | P | 26,817 | 3.0; never | 49% | 295 | 542 | 321 | 1,359 | 317 | 286 | 489 | 51; 58 | 23% |
| | A | 28,339 | 2.9; never | 44% | 335 | 466 | 267 | 1,523 | 489 | 339 | 504 | 45; 61 | 16% |
| | B | **23,535** | **4.3**; never | **50%** | 327 | 642 | 304 | 1,757 | 462 | 292 | 763 | 37; 50 | 11% |

Bold results are worse than P's. Over all 15 s, the p99s at 10,000 were 1.08 for P, 1.47 for A and 1.66 for B. Callers that were refused at 30,000 came back during the next step, which lengthens that row's p99.
On such machines, with another driver, 0.2.0 had a p50 and p99 of 0.74 and 1.2 s at 2,000, and 1.0 and 1.8 s at 10,000. It refused 9% of 20,000, and booked at most 24,875.

| ms inside the gateway: the typical call; the slowest 1% | admission | freshness | reads | commit | whole |
| --- | --- | --- | --- | --- | --- |
| A, 2,000 | 0; 0 | 167; 229 | 72; 104 | 329; 441 | 568; 775 |
| A, 10,000 | 0; 0 | 223; 655 | 94; 161 | 445; 802 | 762; 1,630 |
| B, 10,000 | 0; 0 | 197; 652 | 93; 137 | 433; 1,027 | 723; 1,819 |
| B, 20,000, held | 0; 8 | 189; 404 | 106; 326 | 431; 825 | 726; 1,570 |
| A, 30,000, with refused calls | 32; 88 | 373; 493 | 197; 1,279 | 886; 1,849 | 1,487; 3,749 |

| for each call, at 20,000 a second | P | A | B | B, held |
| --- | --- | --- | --- | --- |
| a member's CPU, µs | 48 | 48 | 44 | 47 |
| all other peers' CPU, ms | 3.8 | 3.3 | 2.8 | 3.3 |
| sent by all peers, KB | 83 | 68 | 65 | 72 |
| of which shreds; reads; folds | 36; 34; 7 | 35; 21; 6 | 33; 19; 6 | 33; 19; 13 |

**The edge** came 96 s into the hold. It skipped no round, refused no call, and its block came after the usual 200 ms. Each 10 s had a p99 of 0.99 to 1.19 s before it, and 1.47 to 1.78 s from then on.
That says little of [the edge among 20,000 peers](where-the-time-goes.md#the-worst-seconds), since 68 voters give almost the same pool in each epoch, and few new links.

## The next bottlenecks, in order

1. **A full block is decided after its proposal, and slowly. That sets the limit.** At A's highest rate, 21 of 31 blocks were full. In a round of 335 ms, the proposal came at 65, a seat had decided at 228, and its vote left at 239.
   Members that lost under 5% to their hosts had the checked payload at 60 ms, so faster spreading alone would gain nothing. They then took 143 ms to decide, or 14 µs a call. A seat that was timed alone on four cores of a Xeon took 7.
   Their helpers' threads ran for 0.4 s in each second and waited 1.1 s for a core, on machines that were a third idle. So the work comes in bursts, and deciding shares each burst with checking, relaying and forwarded reads.
   Only 11 to 16% of blocks were begun ahead, against 89% in the hold. By arithmetic, if all were, deciding would fit in a round of 200 ms. We did not record whether forecasts were wrong or payloads came too late for them.
   The last 96 ms of the round are the votes' way, against 35 at a light load, and the quorum's wait for slower members: those that were over 20% stolen voted at 309.
2. **Below the limit, the p99 follows starved leaders, which keep their terms.** At 10,000 a second A had three leaders on machines that were 40 to 66% stolen, and B had two at 38 and 67%. P's worst was 15%.
   A and B each had 8 blocks of under half the usual size there, and P had none. In B's hold, once no leader was over 21% stolen, 20,000 a second had a p99 of about 1.1 s. Three leaders were 26 to 40% stolen in its last 35 s, when the p99 rose.
   That is a correlation, and we told leaders by the index's messages that they sent.
   A review ends [one term in 100 blocks](../../docs/design/consensus.md#choosing-the-seats), which is 20 s. At 20,000 a second one skipped round left a gap of 0.8 s, in both A and B, and the p99 of the worst second was about 3 s.
3. **A small overload costs some callers a minute.** 30,000 a second was 6 to 13% more than A and B decided, and 15 to 18% of calls were refused. Callers that gave up had been told to come back in 45 to 50 s.
   In A, five of the 32 machines had two-thirds of the slowest 1%.
4. **Payloads are still sealed as early as before.** At 10,000 a second instalments cut a seat's receiving and checking from 48 ms to about 29, but seal to notarization stayed at 165 ms, against about 100 at 2,000. Seats had the checked payload over 50 ms before its proposal.
   Even A's calmest seconds had a p99 of 0.95 s at that rate, so 0.9 needs this as well as steady leaders.
5. **Gateways' machines would be next**, at 42,000 a second, and their reads already slow down: 113 ms in the hold, and about 270 in the overloads. A run that is to show 40,000 at a good p99 needs more than 32 of them.

**The profiles are flat.** These are shares of samples at A's highest rate, grouped by functions' names. No function of Harborline's own had 3%.

| % | kernel | allocator and copying | ledger and claims | tries, rows and proofs | BLAKE3 | Ed25519 | BLS | Tokio and Rayon | HTTP and JSON | the rest |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| three members, 10,359 samples | 22 | 15 | 14 | 8 | 4 | 4 | 1 | 2 | 0 | 30 |
| two gateways, 4,172 samples | 28 | 14 | 3 | 7 | 3 | 1 | 3 | 7 | 5 | 29 |

Over half of the kernel's share is switching threads and returning from interrupts.

## Wrong guesses, and what is not known

- **We first took A's uneven blocks for a fault of instalments.** At 10,000 a second, the standard deviation of their sizes was 0.48 of the mean in A and 0.47 in B, against 0.18 in P. But the draws of leaders differed, as above.
  With steady leaders, the first minute of B's hold had 0.21, where P had 0.22 at that rate. P never had a starved leader at these rates, so these runs cannot say whether the new program bears one worse.
- **We expected instalments to raise the limit**, since receiving and checking took 212 ms of a round among 20,000 peers. With cores of their own, P's seats already had a payload by its proposal.
- B's limit was a sixth below A's. It came after 2.8 million bookings and an edge, with three skipped rounds, and with folds at 14 KB a call against 9. Which of these matters was not traced.
- Near proxies show no clear gain here: reads took 69 and 75 ms at a light load, against 76.
