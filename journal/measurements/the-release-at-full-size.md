# The release at full size

## The question

[The last run](the-peak-at-full-size.md) held 10,000 appointments a second narrowly, while half of the machines that lost power stayed down, and booked at most 20,400. Since then leaders check in two jobs, a job's own thread works on its parts, a round has a last read index, members try out the next batchers, and a restarted gateway warms up. None of that has run among 20,000 peers.

What is the highest rate that the release holds there, under default settings, with every machine coming back? To hold is to have a p99 of at most 1.5 s, no 10 s over 3 s, nothing refused, races within 3 s, a newcomer within a minute, and a complete check with no violation. What is the most that it books, and what sets that limit?

One machine holds neither 400 busy members nor the keys, and cannot lose a tenth of its power. A rehearsal on 24 machines first asks whether all machines that lose power come back despite churn, whether their gateways' warm-up ends, and whether the edge and the return cost less. The run itself takes 240 machines of eight cores, as the last did, so that the two can be compared.

## The answer

**No rate was shown to hold.** The one hold was at 3,000 a second. Its p50 was 0.81 s, but its p99 was **2.03 s**, its worst 10 s had **3.9 s**, and one race of four took **3.3 s**.
No gateway refused a caller, all 24 machines came back under load, newcomers served within 29 s, and the check found no violation. By [a fault of the test](#what-went-wrong), 41 requests failed, and that check had to be finished by hand.

**The most that was booked was 18,100 a second,** which is 9.4 for each core. The goals of 40,000 and of a p99 of 1 s are both missed, and every wait is worse than in the last run.

**The hosts were far busier than last time, and that is the likely cause. A loss in the code is not excluded,** since the older code did not run on these machines.

| | the last run | this run |
| --- | --- | --- |
| time stolen from the VMs at 10,000 a second: median, 90%, worst | 4, 24, 57% | 9, 45, 74% |
| the same over the whole hold | 6, 13, 33% | 15, 32, 62% |
| the median core's speed at a fixed hash, MB/s | about 800 | about 610 |
| honest members on machines that were over 20% stolen, at 10,000 a second | 1 of a sample of 34 | 119 of 337 |
| on machines under 5% stolen, at that rate: a seat checks a payload in, ms | 9 to 12 | 11 to 12 |
| the same seats: from the proposal to its decision, ms | 7 to 13 | 4 to 6 |

So seats that had their cores were about as quick as before. In the hold's first 130 s, when the median machine was 8% stolen, twelve windows of thirteen had a p99 of 1.07 to 1.18 s. The calm p99 then rose with the stolen time.

## The run

This is one federation of 9650d101, founded as [the last](the-peak-at-full-size.md#the-run) was: 20,000 peers of 3,000 brokers, 2 billion keys, four sites 20 to 70 ms apart, a tenth lying, 5% churn, crews of 2 and 6 keepers. No peer, broker or request set an option.
Later commits change an owner's edits, the notes that follow them, and how a moved visit counts towards a broker's limit. This workload has none of those.

```text
scripts/fleet run --hosts ... --place ... --dir ... --peers 20000 --brokers 3000 --lead 10 --wait 420 --grace 12 --no-load ... \
  --dev-flags='--voters 3000 --crew 2 --shards 1024 --keepers 6 --epoch-blocks 1000 --keys 2000000000 --roots FILE --liars 10 --churn 5' \
  --facilities 100000 --race-every 150 --newcomers-at 40,110,180,250,330,400,470,540 3000:600:appointments
```

Two earlier commands offered steps, at 20,000 and 10,000 facilities. Their checks passed, with 1,226,655 and 325,622 commits. A throwaway script read each member's metrics and threads every 2 s.
The machines were held for 29 minutes, which is 958 core-hours with the rehearsal.

**Why 3,000.** The steps had a calm p99 of 1.3 s at 4,000 a second, and 1.7 s or more from 6,000 on, so 10,000 could not hold. Nor would its read-back have surely fitted in the time that was left.
We put the cut between two edges, as in the last run, so that their costs can be told apart. A cut at an edge has not been tried.

**The rehearsal,** of 08db7ad4 on 24 machines at 2,000 a second, passed its check. Both machines that lost power came back, though churn had retired peers there that were on the second disk. Most of their callers returned 15 to 35 s after the restart.
Its worst 10 s had 2.0 s, against 3.3 s in the last rehearsal, where the edge fell on the return. Its edge did not show. A race that began 10 s after the cut took 3.2 s.

## The table

Times are in seconds. Machines' shares are of their cores' time, as the median, 90% and worst. The hold's counters lack 25 machines: the 24 that lost power, and one whose script failed. The limits are [the last run's](the-peak-at-full-size.md#the-table), scaled to the work.

| phase | limit | half; 90%; last | user, % | system, % | stolen, % | on disk, % | idle, % | sent, Mbit/s | why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| founding | 7 | 82; 87; 104 | 22, 27, 35 | 11, 13, 14 | 6, 28, 51 | 1, 2, 36 | 59, 35, 18 | 4, 7, 11 | 35 and 52% stolen, and a slow disk. One more machine was too late, and is left out |
| set-up: 100,000 facilities | 2 | 38; 46; 140 | 10, 19, 26 | 12, 17, 22 | 9, 27, 60 | 0, 0, 1 | 67, 46, 17 | 143, 336, 535 | Not traced. One more driver failed after about 250 s |
| **the hold: 1.8 million requests** | 600 | 601; 601; 611 | 10, 12, 18 | 12, 14, 17 | 13, 28, 62 | 0, 0, 1 | 65, 49, 12 | 47, 65, 93 | Late answers. The last had gateways on a machine that was 60% stolen |
| its read-back | 2 | 55; 66; 85 | 16, 22, 32 | 16, 21, 25 | 9, 34, 59 | 0, 0, 1 | 55, 31, 11 | 71, 120, 196 | Not traced. They were under 15% stolen |
| **one booking in the hold** | 0.25 | typical 0.80; **p99 2.03** | | | | | | | [The cut and the return](#the-worst-seconds) |
| **the highest rate** | 57,000 a second | 18,100 a second | 22, 34, 44 | 17, 21, 25 | 11, 42, 71 | 1, 1, 3 | 42, 17, 8 | 131, 296, 428 | Rounds of 264 ms, which waited for starved seats |

## Each rate

Steps lasted 6 to 12 s, and crossed no edge. Stages are means in ms, and the batcher's three lie within the commit. Up to 8% of requests found their doors taken. Rows with a star are of the second command, whose gateways were warm.

| offered | booked | p50; p99, s | the last run's p99 | round | freshness | reads | commit | queued | sealed | notarized | a seat has the proposal; the payload; has decided | decided ahead | cores: members; others |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2,000, cold | 1,627 | 0.93; 2.0 | 1.5 | 187 | 307 | 137 | 468 | 28 | 139 | 134 | 120; 95; 128 | 77% | 78; 111 |
| **3,000, the hold** | 2,924 | 0.81; 2.0 | | 200 | 261 | 93 | 516 | 16 | 139 | 213 | 120; 74; 129 | 89% | 96; 140 |
| 4,000* | 3,717 | 0.82; 1.3 | | 200 | 259 | 88 | 480 | 8 | 140 | 166 | 121; 86; 132 | 76% | 104; 132 |
| 6,000 | 5,719 | 0.86; 1.7 | 1.1 | 200 | 273 | 99 | 513 | 13 | 145 | 194 | 119; 74; 131 | 74% | 123; 163 |
| 6,000* | 5,407 | 0.94; 2.0 | | 205 | 298 | 99 | 573 | 14 | 146 | 229 | 110; 66; 127 | 83% | 136; 172 |
| 8,000* | 7,911 | 1.06; 1.9 | | 198 | 339 | 107 | 651 | 28 | 145 | 291 | 89; 40; 112 | 77% | 165; 198 |
| 10,000 | 9,526 | 0.92; 1.7 | 1.2 | 200 | 286 | 96 | 562 | 14 | 147 | 219 | 114; 64; 130 | 86% | 171; 209 |
| 10,000* | 9,131 | 1.06; 1.8 | | 205 | 325 | 101 | 639 | 30 | 147 | 286 | 90; 52; 118 | 73% | 178; 212 |
| 12,500 | 11,825 | 1.03; 1.9 | | 204 | 320 | 97 | 624 | 26 | 150 | 263 | 101; 57; 123 | 80% | 193; 239 |
| 15,000 | 14,070 | 1.34; 2.5 | 2.1 | 208 | 390 | 108 | 856 | 89 | 187 | 371 | 68; 48; 114 | 67% | 218; 263 |
| 20,000 | 18,116 | 1.74; 3.5 | 1.6 | 264 | 437 | 120 | 1,173 | 164 | 239 | 535 | 59; 46; 133 | 56% | 258; 296 |
| 25,000 | 17,645 | 2.8; 10.9 | 6.5 | 332 | 537 | 136 | 1,640 | 354 | 322 | 637 | 103; 64; 182 | 59% | 262; 315 |
| 40,000 | 17,258 | 8.6; 17.6 | 11.7 | 343 | 686 | 149 | 3,026 | 1,035 | 309 | 815 | 80; 53; 160 | 66% | 253; 351 |

In the overload, 451 calls were refused. Every request was served in the end, the slowest in 37 s. From 2,000 to 20,000 a second, each further request cost members 10.0 ms of CPU and the other peers 10.3 ms. The fixed costs were 58 and 90 cores.

## The worst seconds

This is the p99 of each 10 s of the hold, in seconds, beside the median machine's stolen time.

| from second | stolen, % | +0 | +10 | +20 | +30 | +40 | +50 | +60 | +70 | +80 | +90 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 8–10 | 1.18 | 1.08 | 1.07 | 1.12 | 1.08 | 1.49 | 1.11 | 1.07, race | 1.11 | 1.10 |
| 100 | 7–12 | 1.07 | 1.11 | 1.10 | **1.93**, edge | 1.35 | **1.66** | 1.22 | 1.11 | 1.38 | 1.48 |
| 200 | 9–14 | 1.20 | 1.21 | 1.30, race | 1.25 | 1.22 | 1.48 | 1.16 | 1.33 | **1.61** | 1.32 |
| 300 | 10–15 | 1.21 | 1.22 | 1.42 | **1.56**, edge | 1.50 | **1.51** | 1.36 | 1.29, race | **1.51** | 1.28 |
| 400 | 14–21 | **1.57** | **2.39** | **3.44**, cut | **3.08** | **2.77**, restart | **3.20** | **2.33** | **1.70**, callers return | 1.50 | 1.34 |
| 500 | 9–14 | **1.52** | 1.27 | 1.48, race | 1.19 | **1.97**, edge | **2.16** | **1.91** | **1.64** | **1.76** | **1.87** |

Of all bookings, 20% waited over 1 s, 4.0% over 1.5 s, and 0.12% over 3 s. The slowest took 17 s. In the first 410 s, 0.7% waited over 1.5 s. 18 rounds were skipped: 7 before the cut, 4 during it, and 7 from the last edge on.

| seconds | share of the waits over 1.5 s | p50, s | seal to notarized, ms | the slowest 1%: freshness; reads; commit, ms |
| --- | --- | --- | --- | --- |
| a calm window | | 0.74 | 170 | 385; 142; 638 |
| the three edges, 16 s each | 7% | 0.84 to 0.99 | 213 to 221 | 876; 150; 1,094, at the first |
| 425 to 446: the machines are down | 32% | 1.65 | 544 | 787; 1,024; **2,470** |
| 446 to 480: they start | 35% | 1.52 | 655 | 634; 1,038; **2,519** |
| 540 to 600: the last epoch, with its edge | 14% | 0.87 to 1.07 | 193 to 228 | 828; 273; 1,622, at the worst |

**The cut slowed everyone, for as long as the machines were away.** It came at second 427, when the hosts were near their busiest. Half of the 2,000 peers lost their unsynced writes, and the rest were only killed.
Liars and churn had already left about 317 honest members of 400, and the cut left about 278. That is 139 seats of a committee, whose quorum is 134. So, unless liars voted, each round waited for nearly every honest seat, and half of those were on machines that were over 20% stolen.
The mean seat voted 81 ms into a round of 210. The last run had a cut of the same size and few starved seats, and its p50 stayed under 0.95 s. Callers lost about 1,790 gateways, and 1,774 requests of the whole hold needed a second call.

**The return was as bad, though no caller had gone back yet.** The machines were started again after 20 s. The worst seconds, 449 to 458, came before the first gateway passed its health check.
A seat then took 98 ms to receive a payload, against 25, even on calm machines. We did not find out why. Keepers' calls to the next pool had just begun too, but those did no harm in the other epochs.
So cold gateways, which [we had blamed](../decisions/the-worst-seconds.md#returns), were at most a part of a return's cost.

**The warm-up works.** Callers went back to 1,686 gateways from second 460 to 490, while the p99 fell from 2.3 to 1.5 s. All peers of 22 machines served after 44 to 60 s, and those of another after 99 s.
The last machine was 60% stolen and had no idle time. Its gateways were healthy after 90 s, but nine of its peers still did not serve three minutes after the restart, during the read-back. One was 8 s behind.

**Auditions showed no gain.** The edges' worst windows had 1.9, 1.6 and 2.2 s, against 2.3, 1.5 and 1.8 s in the last run, at 10,000 a second. Two of the last epoch's nine leaders were on machines that were 54 and 63% stolen, which may be why it skipped rounds.

**Races** of about 500 brokers ended after 1.9, 2.6, 2.4 and 3.3 s. Each sold its 240 places. Wins were less even among machines than by lot, with a chi-squared of 2.0 for each degree of freedom.
**Newcomers** served after 16 to 28 s. None of the eight was given a shard.

**Old repeats are mended.** After the check, one gateway was sent 300 requests again, at 100 a second. They were 7 to 12 minutes old. Each got its first answer in one call, at a p50 of 0.74 s and a p99 of 1.1 s, and the gateway made 501 links.
We did not count how many had a heartbeat in between, which is what made them dear.

## The next bottlenecks, in order

1. **A quorum waits for starved seats.** At 20,000 a second, a seat had decided after 78 to 103 ms on a machine that was under 5% stolen, and after 197 ms on one that was over 20% stolen. A third of the honest seats were on such machines, and a quorum can spare about a fifth unless liars vote.
   Those seats spent 77 ms checking a payload and 97 ms waiting for its parent, against 20 to 35 and 9 to 15. Seats are drawn with no regard to their speed. Users' machines will be uneven too, so this is not only the test's limit.
2. **A tenth of the machines is nearly all of the slack** that a tenth of liars and 5% churn leave. Dead members keep their seats until a later draw. That made two-thirds of the waits over 1.5 s.
3. **Deciding still queues for cores.** At 20,000 a second, a member's helper threads ran for 0.16 s in each second and waited for 1.2 s, while the median machine was 42% idle.
4. **A calm p99 is 1.07 s at best,** as it was. The typical booking spends 237 ms on freshness, 88 on reads and 477 on its commit. A last index showed no gain here.

The last run's first bottleneck did not show. In the overload a seat had the payload 27 ms before the proposal, and not 70 ms after, and 66% of blocks were decided ahead, against 22%. But blocks were about 30% smaller, so this does not show what the changes to leaders gained.

## What went wrong

- **One machine was starved from the start.** It was 40 to 65% stolen with no idle time, and its tunnels kept falling silent. It was too late for both commands of steps, which left its gateways out. It was just in time for the hold, so its partner made facilities through those gateways, at 26 s for each 67.
  We cut the partner's route to it, and the partner's set-up then failed on a call that got no answer in 60 s. We do not know whether the cut route caused that. All other machines had waited for over three minutes.
- **So the hold began with 119 drivers of 120, and without about 290 facilities.** There was no time to start again. We made those by hand, by second 23. Until then 41 requests were told that there was no such facility. They count as infinitely slow, which does not move the p99 past any bound.
- **The script's verdict was `INCOMPLETE`, with no violation in 1,756,753 commits, all of which were read back.** The missing driver had offered no load, but had made 820 facilities, and `check` judges `taken` only where it knows the doors.
  We joined that driver's history to all 119 others' lines about those facilities, and `check` passed them: 17,036 operations, with 277 `taken` and the 41 failures.
- **The summary came 53 s after the load,** since the watch for outages waited on the starved machine. That machine is the 25th in the `outages` line.

`scripts/fleet` still starts a load when a driver's set-up has failed, and still lets one slow machine hold up the set-up.

**Wrong guesses.** We expected to choose between 12,500 and 15,000 a second, and took the hosts to be as they had been three hours before. We then expected 3,000 to leave room for the cut, as if its cost shrank with the rate. It follows the slowest seats.
And we took the starved machine to be harmless, since two commands had left it out.

## Not traced

- Peers' resident memory rose by 10% in the hold. Afterwards, voters that were outside the pool and had no shard held 204 MB at the median, against 49 for peers that never vote.
- During the read-back, 93 of 18,136 honest peers said that they were not serving. 38 of those were on the two starved machines.
- Lists of the busiest facility did not stall, but that facility had under a third of the last run's requests.
