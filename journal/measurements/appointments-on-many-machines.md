# Appointments on many machines

Every run had four sites 20 to 70 ms apart, 3,000 brokers, a tenth of the stake lying, 1,024 shards and epochs of 1,000 blocks. **Each row is one run**, and the first three questions' runs had no churn.
The VMs have AMD EPYC cores with AVX-512 IFMA, and their traffic goes through tunnels that use those cores. About 5% of requests find their doors taken. Waits are in seconds.

## The first question

On 32 cores, 1,000 peers with crews of one [fill the machine](gateways-and-appointments.md) at 1,000 appointments a second, and their 200 seats take 13 cores with no load.
A pool with larger crews does not fit there at all. So one machine cannot say what 3,000 peers spend by role and by kind of message once members are off duty most of the time,
nor which size of crew is best. 882db9df was measured on 88 two-core machines, and needed half of them with no load, so we use as many.

| 7ef6f398, empty store | offered | booked | p50 | p99 | KB each | cores: members, others | handshakes a second |
| --- | --- | --- | --- | --- | --- | --- | --- |
| crews of two | 200 | 190 | 0.98 | 2.8 | 624 | 35, 12 | 1,280 |
| | 1,000 | 905 | 1.8 | 5.0 | 356 | 41, 23 | 3,559 |
| | 2,500 | 1,128 | 10 | 29 | 373 | 40, 31 | 3,377 |
| crews of five | 200 | 211 | 1.3 | 2.9 | 669 | 48, 10 | 1,568 |
| | 1,000 | 783 | 3.4 | 9.3 | 587 | 50, 18 | 4,787 |

Both histories passed. Crews of two win while machines are shared; three were not tried. About a quarter of a member's time at a light load went on laying out 3,000 brokers' stake, twice in each block.
A registry now keeps those lines for its successors. That left the profile, and members fell from 35 cores to about 27 together with the other changes; it was not timed alone.

## The second question

The first run showed a tail from cold and lying keepers, four times the payload in shreds, and machines that were saturated by their members. None of those shows on one machine.
Have the changes since removed them, and what fills the same 88 machines now?

| e2eba3af, 5 million keys | offered | booked | p50 | p99 | KB each | cores: members, others | median and busiest machine |
| --- | --- | --- | --- | --- | --- | --- | --- |
| every peer votes, crews of two | 200 | 179 | 0.66 | 1.2 | 534 | 26, 10 | 40%, 79% |
| | 1,000 | 883 | 0.95 | 1.9 | 322 | 34, 17 | 55%, 87% |
| | 1,000 | 892 | 1.0 | 2.2 | 350 | 35, 20 | 59%, 91% |
| | 2,500 | 1,623 | 5.7 | 11% unknown | 287 | 39, 27 | 73%, 97% |
| | 5,000 | 1,762 | | 57% unknown | 282 | 39, 27 | 72%, 99% |
| two voters on each machine, crews of one | 200 | 183 | 0.43 | 0.82 | 323 | 16, 10 | 27%, 54% |
| | 1,000 | 944 | 0.48 | 0.76 | 239 | 25, 19 | 42%, 74% |
| | 2,000 | 1,870 | 0.74 | 1.5 | 243 | 36, 27 | 62%, 90% |
| | 3,000 | 2,759 | 1.3 | 2.9 | 216 | 41, 33 | 75%, 93% |

The second history passed. **The first is incomplete**, and its figures are of 83 machines: five drivers missed their start, since a burst of new facilities was told to come back after up to 51 s.
[That was mended](../decisions/admit-once.md). One broker's lists also timed out, which left 46 operations unread. Its 72 bookings on the days that we read later were all there.

A draw among all peers puts several times as many members on some machines as on others, and a quorum waits for the crowded ones. The second federation also has no crewmates, so the gap is not due to crowding alone.

## The third question

The 88 machines are full at 3,000 a second, with the median one 75% busy. Does a federation of 20,000 peers and 500 million keys start at all, and does it carry the same load for each core?
Its peers need 1.5 TB of memory, and the goal is stated for about 800 cores, so we use 100 machines of eight.

Each broker had one voter, crews were of two, and a shard had 6 keepers, since 20 do not fit the disks. Each peer had one worker thread, so no block was decided on several cores.

| 8c08db7e | offered | seconds | booked | p50 | p99 | KB each | cores: members, others | median machine | largest member, MB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| first run | 1,000, from cold gateways | 25 | 944 | 0.53 | 1.3 | 380 | 56, 70 | 30% | 237 |
| | 1,000 | 20 | 948 | 0.49 | 0.77 | 453 | 49, 61 | 24% | 241 |
| | 4,000 | 25 | 3,765 | 0.55 | 0.78 | 315 | 86, 101 | 40% | 297 |
| | 8,000 | 30 | 7,546 | 0.64 | 1.6 | 273 | 124, 130 | 49% | 340 |
| | 12,000 | 20 | 11,222 | 0.89 | 1.6 | 270 | 161, 160 | 61% | 411 |
| second run | 10,000 | 110 | 9,487 | 0.81 | 1.6 | 287 | 147, 147 | 56% | 522 |
| | 10,000, with races | 10 | 9,462 | 0.87 | 1.6 | 323 | 149, 164 | 59% | 514 |
| | 16,000 | 20 | 9,207 | 5.2 | 7% unknown | 305 | 143, 194 | 65% | 630 |
| | 24,000 | 20 | 8,888 | 25 | 4% unknown | 325 | 160, 196 | 67% | 542 |

The first history passed, with 597,018 commits. At 8,000 a second the p99 is one skipped round's; it was 0.84 to 1.1 s away from that. Votes were about 3,000 messages a block. Two races of 500 ended after 3.3 and 2.8 s.
The last two rows fell in an epoch's last hundred blocks, while the next pool fetched state, so **no edge was crossed at a rate that the federation could carry**. Power losses, newcomers and plain bookings were not tried.

**The second history failed `check`**: 678,237 operations were never read back, and it found nothing else. The drivers ask for about 11,000 days' lists at once, and on 99 machines some list had no answer in 60 s.
We read again with 1,600 at once, for 200 s. That reached 1,799,006 of the 1,874,497 confirmed bookings, and each was there as confirmed. The other 75,491 were not read again.

Some minutes after all load had ended, the median machine was 92% busy, and one machine's disk had grown by 1 GB. We did not trace that. An idle log takes many shards' first snapshots at once, which would explain it.

## The fourth question

Rounds lengthened while the median machine was 60% busy, and each member had one worker. Do four threads a voter raise the rate, and where does each role's time go at that rate?
And does that federation survive an epoch's edge, churn, a newcomer and a tenth of its machines losing power? Neither a pool of 400 busy members nor 500 million keys fit one machine, so we use the same 100 machines.

Ten machines offered no load and replaced half of their peers an hour, which is 5% of all. Oldest go first, so each was a voter. The first machine only gathered results, and the other 89 offered the load.

| 7e3f1793, with churn | offered | seconds | booked | p50 | unknown | KB each | cores: members, others | median machine |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| | 12,000 | 30 | 8,455 | 3.2 | 6% | 262 | 152, 163 | 61% |
| | 15,000 | 20 | 9,899 | 3.0 | 9% | 256 | 159, 169 | 65% |
| | 10,000 | 150 | 9,886 | 2.0 | 3% | 291 | 165, 167 | 66% |

**We had guessed wrongly: threads gained nothing.** Rounds took 450 ms for 4,900 transactions, and a seat's jobs 370 ms by the clock for about 210 ms of CPU. A quarter of the machines were profiled for 5 s of the last row.
Churn showed a fault that no earlier run had: gateways asked members eight questions about the registry for each appointment. A newcomer served after 23 s.
The power loss came only after the load, by our slip, and no edge was crossed. **The check failed**, since lists again timed out in the read-back.

## The fifth question

Seats now decide a block before its proposal, which the simulation says needs spare cores. Does that hold where each machine's seats share cores with 200 gateways? Would it if seats went first, or with crews of one? We use the same machines.

A first attempt was lost, since 13 drivers needed over the 35 s that we gave them to make facilities. Both later histories passed, with 1,595,565 and 963,195 commits. This build sent fewer spare shreds than the present code does.

| 261b2de9, with churn | offered | seconds | booked | p50 | p99 | KB each | cores: members, others | median machine | begun before the proposal | mean round |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| crews of two | 8,000 | 20 | 7,462 | 0.59 | 0.88 | 251 | 132, 115 | 47% | 79% | 0.20 |
| | 12,000 | 25 | 11,100 | 1.1 | 1.8 | 234 | 168, 148 | 57% | 22% | 0.27 |
| | 12,000 | 25 | 11,666 | 1.0 | 1.7 | 244 | 175, 146 | 61% | 33% | 0.26 |
| the same, other peers at niceness 10 | 16,000 | 25 | 11,871 | 2.5 | 5% refused | 237 | 175, 161 | 63% | 8% | 0.40 |
| | 20,000 | 20 | 13,691 | 2.5 | 21% refused | 231 | 178, 167 | 64% | 7% | 0.47 |
| crews of one | 10,000 | 15 | 9,220 | 0.59 | 0.90 | 198 | 127, 124 | 48% | | 0.20 |
| | 14,000 | 20 | 12,451 | 1.3 | 40 | 211 | 156, 165 | 61% | | 0.26 |
| | 18,000 | 20 | 13,007 | 2.6 | 6% refused | 205 | 155, 170 | 61% | | 0.43 |
| | 23,000 | 12 | 14,274 | 2.7 | 20% refused | 189 | 150, 169 | 60% | | 0.48 |

Questions about the registry fell from 79,000 a second to 3,000, and an overload no longer lowers the rate. Lowering the other peers' priority showed no clear gain, and crews of one gain a few percent.
Past 10,000 a second, payloads swung between 155 and 7,045 transactions from one block to the next, and few blocks were decided ahead. Checking one transaction then took 20 to 24 µs by the clock, against 15.

## The sixth question

[Even payloads](../decisions/even-payloads.md) keep the simulation's rounds short up to a higher rate. Do they on real peers? And does the federation then hold for ten minutes, across epochs' edges, races and a loss of power, which no run has shown?
We use the same 100 machines, and then the 88 small ones for the rung of 3,000 peers.

| 87838715, crews of two, with churn | seconds | booked | p50 | p99 | KB each | cores: members, others | median machine | begun before the proposal | mean round | largest member, MB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2,000 | 10 | 1,822 | 0.48 | 0.79 | 295 | 75, 80 | 33% | 84% | 0.20 | 287 |
| 10,000 | 15 | 9,230 | 0.66 | 1.04 | 236 | 154, 130 | 57% | 64% | 0.20 | 398 |
| 12,000 | 20 | 11,332 | 0.83 | 1.3 | 261 | 171, 155 | 64% | 66% | 0.20 | 434 |
| 14,000 | 20 | 11,985 | 1.8 | 47 | 253 | 178, 166 | 67% | 8% | 0.37 | 612 |
| 16,000 | 15 | 12,993 | 2.4 | 3% refused | 259 | 173, 170 | 68% | 1% | 0.37 | 706 |
| 40,000 | 10 | 13,734 | 21 | 19% refused | 217 | 168, 181 | 66% | 0% | 0.55 | 750 |

The history passed, with 1,189,970 commits. At 12,000 the p99 fell from 1.75 s to 1.3, on another set of machines and with more spare shreds. Capacity did not rise.
The [new spacing of refused callers](../decisions/after-an-overload.md#when-to-come-back) still gave waits of 40 to 60 s in a mild overload.

A new federation was then offered 9,000 a second for 600 s. It booked 8,594 a second, with a p50 of 0.75 s and **a p99 of 7.6 s**. No request failed or stayed unknown.

| seconds of load | what happened | p50 | p99 | p99 of the worst 10 s |
| --- | --- | --- | --- | --- |
| 0 to 40 | an epoch's edge, after a nearly empty epoch | 0.72 | 2.6 | 3.7 |
| 40 to 200 | | 0.65 | 1.02 | 1.3 |
| 200 to 240 | an edge | 1.1 | 18 | 25 |
| 240 to 420 | a full epoch is archived, and shards' snapshots begin. A newcomer serves after 22 s. Three races of 464 end after 1.9, 4.0 and 3.0 s | 0.78 | 1.6 | 2.1 |
| 420 to 460 | an edge | 1.3 | 21 | 27 |
| 460 to 500 | | 0.67 | 1.3 | 1.5 |
| 500 to 531 | ten machines have lost power. They had offered no load | 0.70 | 1.2 | 1.7 |
| 531 to 600 | their 2,000 peers start again | 0.88 | 8.5 | 18 |

The largest member had 542 MB, and votes were about 2,900 messages a block.
**The run's own check was incomplete, and reported 14,615 violations.** Reading back took up to 500 s, so the first host went on without 7 of the 89 histories. The ten violations that it printed were answers of "taken" at doors that looked free.
We then ran the same checker over all 89 finished histories. It found **no violation in 5,531,386 operations and 5,180,739 commits**. The table is of all 89 too.

On the 88 machines every peer voted, crews were of two, and four machines made the churn. The plain bookings followed on the same federation, with reads on top. Both histories passed.

| 87838715, 3,000 peers, 5 million keys | offered | seconds | booked | p50 | p99 | KB each | median and busiest machine |
| --- | --- | --- | --- | --- | --- | --- | --- |
| appointments | 200 | 15 | 188 | 0.60 | 1.1 | 526 | 34%, 70% |
| | 1,000 | 30 | 922 | 0.91 | 2.1 | 340 | 52%, 92% |
| | 1,500 | 20 | 1,379 | 1.5 | 6.9 | 325 | 63%, 98% |
| | 2,000 | 20 | 1,522 | 2.4 | 2% refused | 335 | 67%, 99% |
| | 5,000 | 10 | 1,938 | 12 | 8% refused | 289 | 72%, 100% |
| plain bookings | 1,000 | 15 | 931 | 1.1 | 2.4 | 167 | 52%, 83% |
| | 4,000 | 20 | 3,647 | 1.6 | 3.9 | 102 | 57%, 96% |
| | 8,000 | 20 | 4,581 | 3.0 | many refused | 107 | 63%, 93% |
| | 14,000 | 15 | 4,523 | | most refused | 117 | 64%, 92% |

Appointments gained nothing here since the second question, since the crowded machines have no spare core to decide ahead with.
**Plain bookings were slower than in 882db9df's one run on 88 such machines**, which had a p99 of 1.7 s at 4,000. That run had other machines, other settings and no churn. We did not race the two here, so this may be a regression.

## The next bottlenecks

1. **An epoch's edge.** Nearly all 400 members are new. Each fetches the state, and dials two keepers of every shard for forwarded reads, which is 800,000 links an epoch. Half of those are dialled in the new epoch's first 30 s, while the last epoch is archived.
   Rounds then take 250 to 300 ms. Probably gateways then refuse a few percent, and `Retry-After` turns that into a p99 of 20 s. We did not separate those causes. The first things to try are members that each forward only some shards, and longer epochs.
2. **Seats on crowded machines.** Past 12,000 a second the busiest machines are 90% busy and the median 67%. Checking a payload then takes over 100 ms, and no block is decided ahead.
3. **Each further appointment costs about 18 ms**: 10 in members and 8 in gateways and keepers, and the tunnels and kernel add half as much again. 40,000 a second would need over 1,200 busy cores.
   No function has a tenth of a member's time. Pairings are a third of a gateway's.
4. **Shreds are half of the bytes**, and folds and read proofs a fifth each. The archive adds up to 60,000 messages a second.
5. **Peers that return together.** About 50 s after 2,000 had started again, the p99 was 19 s for 18 s. We did not trace that.
