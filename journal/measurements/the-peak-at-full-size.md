# The peak at full size

## The question

What is the highest rate of appointments that 20,000 peers with 2 billion keys hold under default settings, at a p99 of 1.5 s and with no 10 s over 3 s, across epochs' edges, races, newcomers and a loss of power at a tenth of the machines? What sets that limit, and what makes the worst seconds?

One machine cannot say: it holds neither 400 busy members nor the keys, and cannot lose a tenth of its power. A rehearsal on 24 machines looks for faults in the procedure first. The run itself takes 240 machines of eight cores, since the last run's costs put 40,000 a second at 1,800 cores or more.

## The answer

**10,000 a second held for ten minutes, at a p50 of 0.77 s and a p99 of 1.44 s. The worst 10 s had 2.77 s.** That crossed three edges, four races and the loss of power. Every request was answered, and the check found no violation.
Those margins are thin, this is one run, and only 13 of the 24 machines that lost power came back under load. No other rate was held.

**The goals of 40,000 a second and a p99 of 1 s are both missed.** These machines booked at most 20,400 a second, which is 10.6 for each core, with nearly half of their time idle.
Full blocks take 400 ms, since seats get a payload only after its proposal, and then queue for cores to decide it. [The last run](where-the-time-goes.md), on 1,600 cores, booked at most 15,200, and held 8,000 at a p99 of 5.9 s.

## The run

This is one federation of 30056bd4, with 20,000 peers of 3,000 brokers and 2 billion keys, in four sites 20 to 70 ms apart. A tenth of the stake lied, and 5% of the peers were replaced an hour, voters first.
No peer, broker or request set an option. It was founded with crews of 2 and 6 keepers, as before, where the defaults are 5 and 20. These disks cannot hold 20 copies.
**49f27094 came later, and changes how leaders check and how long a booking waits for freshness. It was not run at this size.**

```text
scripts/fleet run --hosts ... --place ... --dir ... --peers 20000 --brokers 3000 --lead 12 --wait 420 --grace 20 --no-load ... \
  --dev-flags='--voters 3000 --crew 2 --shards 1024 --keepers 6 --epoch-blocks 1000 --keys 2000000000 --roots FILE --liars 10 --churn 5' \
  --facilities 100000 --race-every 150 --newcomers-at 40,110,180,250,330,400,470,540 2000:5:appointments 10000:600:appointments
```

An earlier command on the same federation offered steps from 2,000 to 40,000 a second, at 20,000 facilities. The machines were held for 30 minutes, which is 987 core-hours with the rehearsal.
A throwaway script read each member's metrics and threads every 2 s, and `perf` ran on 24 machines for 5 s of the last step.

**The hosts were oversubscribed, so the rates are lower bounds.** In the hold, the median VM lost 6% of its time to its host, a tenth lost over 13%, and the worst 33%. In single windows of 10 s the worst lost half to two-thirds.
The cores differed in speed by up to 2.3 times, and traffic went through tunnels that use them.

**Both checks are complete and passed, each at its second try**: 1,060,640 commits in the steps, and 5,741,625 in the hold. [The first tries](#what-went-wrong) lacked part of one machine's history.
Peers caught 178 keys voting twice, and all belonged to lying brokers.

## The table

Times are in seconds. Machines' shares are of their cores' time, as the median, 90% and worst. The hold's counters lack the 24 machines that lost power, and the steps' figures lack one of the 120 drivers.

| phase | limit | half; 90%; last | user, % | system, % | stolen, % | on disk, % | idle, % | sent, Mbit/s | why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| founding | 7 | 65; 70; 86 | 27, 31, 40 | 13, 15, 23 | 2, 11, 38 | 1, 2, 4 | 56, 41, 21 | 4, 9, 15 | The last was 37% stolen. None needed a second try |
| set-up: 100,000 facilities | 2 | 34; 38; 45 | 13, 22, 29 | 13, 18, 21 | 3, 16, 40 | 0, 0, 1 | 69, 50, 22 | 163, 393, 531 | Waiting: the script makes 8,000 at a time |
| **the hold: 6.0 million requests** | 605 | 606; 606; 609 | 16, 22, 32 | 14, 17, 21 | 5, 12, 30 | 0, 1, 1 | 63, 51, 34 | 104, 158, 215 | Late answers |
| its read-back | 6 | 260; 261; 295 | 18, 22, 31 | 16, 19, 32 | 4, 11, 27 | 0, 0, 0 | 62, 49, 32 | 69, 93, 314 | All waited for [the busiest facility](#not-traced) |
| **one booking in the hold** | 0.25 | typical 0.77; **p99 1.44** | | | | | | | [Edges, and machines that came back](#the-worst-seconds) |
| **the highest rate** | 57,000 a second | 20,400 a second | 24, 38, 55 | 19, 25, 34 | 4, 29, 59 | 1, 1, 2 | 46, 20, 8 | 136, 334, 541 | Rounds of 416 ms |

The limits are counted as in [the two](where-the-time-goes.md#how-the-limits-were-counted) earlier [runs](a-members-limit-with-instalments.md#how-the-limits-were-counted). That of the rate is a full block every 200 ms.

## Each rate

Steps lasted 8 to 12 s, and crossed no edge. Stages are means in ms, and the batcher's three lie within the commit. Up to 7% of requests found their doors taken, and are in neither the bookings nor the waits.

| offered | booked | p50; p99, s | round | freshness | reads | commit | queued | sealed | notarized | a seat has the proposal; the payload; has decided | decided ahead | cores: members; others |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2,000 | 2,002 | 0.78; 1.5 | 200 | 221 | 101 | 425 | 5 | 136 | 149 | 144; 87; 145 | 97% | 81; 112 |
| 6,000 | 5,680 | 0.73; 1.1 | 200 | 218 | 75 | 429 | 5 | 138 | 154 | 138; 82; 143 | 95% | 120; 127 |
| 10,000 | 9,512 | 0.79; 1.2 | 200 | 244 | 76 | 469 | 12 | 144 | 177 | 132; 77; 146 | 79% | 169; 169 |
| **10,000, held** | 9,545 | 0.77; 1.4 | 199 | 237 | 86 | 465 | 12 | 138 | 183 | 128; 79; 139 | 92% | 163; 189 |
| 15,000 | 14,085 | 1.05; 2.1 | 197 | 339 | 86 | 671 | 108 | 158 | 236 | 92; 73; 134 | 62% | 208; 237 |
| 20,000 | 18,248 | 0.98; 1.6 | 202 | 297 | 86 | 600 | 23 | 156 | 248 | 91; 66; 132 | 75% | 247; 284 |
| 25,000 | 18,639 | 2.2; 6.5 | 300 | 420 | 111 | 1,412 | 353 | 296 | 484 | 54; 77; 174 | 38% | 266; 319 |
| 40,000 | 20,446 | 5.5; 11.7 | 416 | 472 | 145 | 2,414 | 975 | 414 | 550 | 60; 130; 266 | 22% | 257; 337 |

Gateways were still cold at 2,000. At 15,000 one of the nine leaders was on a machine that was 62% stolen, and it had gone by the next step. We told leaders by the index's messages that they sent.
So 20,000 missed the bound narrowly with nothing going wrong, and we held 10,000 to leave room for the faults. 12,000 or 15,000 might have held too.

**The overload refused almost no one.** After 16 s at up to twice capacity, every request was served, the slowest in 18 s, and 131 of 1.1 million needed a second call. In the last run, up to 65% of calls were refused. A lasting overload was not tried.

From 2,000 to 20,000 a second, each further request cost members 9.2 ms of CPU and the other peers 9.5 ms. The fixed costs were 62 and 93 cores.
In the hold peers sent 284 KB a booking: 113 of shreds, 81 of folds, 31 of deltas, 28 of reads, 19 for the archive and 10 of feeds. The median member used 0.45 cores, sent 55 Mbit/s, and had 3,000 links.

## The worst seconds

This is the p99 of each 10 s of the hold, in seconds. Their p50s were 0.73 to 0.94 s.

| from second | +0 | +10 | +20 | +30 | +40 | +50 | +60 | +70 | +80 | +90 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 1.19 | 1.24 | 1.05 | **2.33**, edge | 1.25 | 1.12 | 1.11 | 1.09, race | 1.14 | 1.17 |
| 100 | 1.05 | 1.07 | 1.06 | 1.37 | 1.07 | 1.07 | 1.09 | 1.34 | **1.61** | 1.16 |
| 200 | 1.00 | 1.30 | 1.02, race | 1.47, edge | 1.11 | 1.10 | 1.16 | 1.05 | 1.04 | 1.07 |
| 300 | 1.11 | **2.77**, cut | 1.38 | **2.62**, return | **1.99** | 1.25 | 1.28 | 1.34, race | 1.45 | 1.14 |
| 400 | 1.38 | 1.04 | 1.29 | **1.79**, edge | 1.33 | 1.34 | 1.20 | 1.16 | **1.65** | 1.39 |
| 500 | 1.20 | 1.16 | 1.43, race | 1.30 | 1.35 | 1.32 | 1.14 | 1.17 | 1.06 | 1.20 |

Of all bookings, 8.4% waited over 1 s, 0.8% over 1.5 s, and 0.04% over 3 s. The slowest took 13.6 s. Five of 2,998 rounds were skipped, and two of those fall at the windows of 180 and 480. Two more came with the return.

| | share of the waits over 1.5 s | worst second's p99, s | the slowest 1% in its window: freshness; reads; commit, ms | members' handshakes a second | decided ahead, at least |
| --- | --- | --- | --- | --- | --- |
| a calm window | | | 337; 204; 577 | 300 to 600 | 94% |
| the three edges, 12 s each | 29% | 3.2 | 634; 249; **1,879** | 2,400 | 60% |
| the cut, 11 s | 9% | 3.4 | 642; **895**; 1,222 | 2,900 | 82% |
| the return, 20 s | 32% | 3.8 | 371; **1,246**; 873 | 5,200 | 10% |

**Edges** no longer stall. Seats' rounds stayed near 200 ms, and the peak of handshakes was 22,000 a second, before the edge, against 47,000 across it in the last run.
What is left is in the commit. One or two of each new pool's first four blocks had under a quarter of the usual size, and fewer blocks were decided ahead. We did not find out why. Handshakes alone do no harm, since the windows with the most were calm. The first edge, which is the table's, also skipped its eleventh round.

**The cut** came at second 311, on 24 machines with 2,000 peers. Half of those peers lost their unsynced writes, and the rest were only killed. The machines' kernels were back at once, so connections were reset and did not hang.
The log skipped no round. Callers lost 1,803 gateways, and in the cases that we read they noticed within 1 to 2 s. 2,544 requests of the hold needed more than one call, and 2,339 of those were of the brokers that had lost gateways. No gateway that we metered refused a call.

**The return cost more than the cut.** 13 machines started again after 20 s, and all of their peers served 31 to 41 s later. They found torn pieces of blocks, and fetched those again.
The brokers of the 24 machines made a fifth of the requests then, and had 69% of the waits over 3 s, while the slowest stage was the reads. So callers probably go back to a gateway that passes its health check before it has its links.
The other 11 machines stayed down until the load had ended, by [a fault of the test](#what-went-wrong). A return of all 24 might have passed 3 s.

**Races** of 500 brokers ended after 2.1, 1.7, 2.1 and 2.2 s. Each sold its 240 places, and the wins were as even among machines as by lot.

**Newcomers** served after 16 to 35 s. None of the eight was given a shard, so this does not time the copying of one.

## The next bottlenecks, in order

1. **At the limit, a payload comes after its proposal, so few blocks are decided ahead.** At 20,000 a second a seat had the checked payload 25 ms before the proposal, and at 40,000 it had it 70 ms after. Deciding then adds its whole 136 ms to the round.
   Sealing had grown from 156 to 414 ms. [Kept dates](../decisions/kept-dates.md) do not help a seat that has no payload. That entry's simulation blamed a leader's checking, which 49f27094 has since changed.
2. **Deciding queues for cores on machines that are half idle.** A member's helper threads ran for 0.22 s in each second of the overload, and waited for 1.4 s. All seats decide at the same instant, and 47% of members shared a machine with two others or more.
   On machines that were under 5% stolen, a seat had decided at 140 ms if it was the only honest member there, at 173 beside one, and at 226 beside more. Those that were over 20% stolen took 300. A quorum waits for three-quarters of the honest seats.
   So part of this limit is the test's. But [members with four cores of their own](a-members-limit-with-instalments.md) stopped at 28,300, so it is not all.
3. **A calm p99 is 1.05 s, so the goal of 1 s needs a shorter path.** The typical booking spends 212 ms on freshness, 77 on reads and 441 on its commit, which has 138 until the seal and 183 until the block is notarized. A starved gateway hardly matters: over 35% stolen, its p50 was 71 ms more.
4. **Machines that come back, and then edges,** make three-fifths of the waits over 1.5 s.
5. **Folds and shreds are two-thirds of all bytes.** Folds rose from 650 to 880 MB a second during the hold. At 40,000 a second the median member would send about 220 Mbit/s.

**Cores in all are not the limit.** By the costs above, 40,000 a second needs 900 cores for the peers, and about 1,300 with the kernel and tunnels.
In the profile, gateways' threads had 29% of the busy samples, and a quarter of theirs was BLS. Networking threads had 16%, tunnels 12%, and deciding's helpers 11%.

## What went wrong

- **Our meter ended one driver's script in the steps,** on an answer of 503 from `/v1/health` that had no figures. Without that history, the check listed 343 violations. Those that it showed were requests told `taken` at doors that seemed free.
  The driver had written all of its answers. We read its 1,339 lists back later by a throwaway script, and the whole check then had none.
- **We disturbed the hold's read-back on that machine.** To get those lists we first sent its 9,418 requests again, which [overloaded its network](#not-traced), and so we stopped its peers.
  That cut off five lists, and the check listed 423 violations, of which those shown were `never read back`. The same script read the five from the brokers' other gateways, and the whole check then had none.
- **`--second-disk` and `--churn` do not go together.** Churn empties the folder of a peer that it retires, and fails to remove the link to it. `dev` then will not start again. That had happened on 11 machines by the cut, and on neither in the rehearsal.
  With the empty link removed, their peers served after 70 to 113 s, during the read-back.

**Wrong guesses.** We expected kept dates to have most blocks decided ahead at the limit, and the edge to be the worst moment. From the rehearsal, whose 2,000 a second had a p99 of up to 2.8 s with 11 members on each machine, we doubted that any rate would hold.
We also took the read-back to grow in proportion from the steps' 28 s, which gave 160.

## Not traced

- **Repeats of old requests are dear.** Those 9,418 were 15 minutes old, and came at 500 a second, beside the read-back. 8,371 were still `unknown` after 60 s. The 994 answers that we compared were the same as the first.
  That machine's gateways had made 42,000 links, against 11,000 on another, and its tunnel used a whole core. By reading, a repeat may fetch its record's history from the archive.
- **Lists of the busiest facility stalled for two minutes.** Most drivers that we looked at had read 96% or more after about 130 s. On one machine, 356 of the last 454 items were of that facility, and 29% of all lists had been refused, after 13 s on average. None had ended at 200 s, and all but one had at 263 s.
- **Peers' resident memory rose by 28% in the hold,** from 110 to 139 MB on average. Afterwards, voters that were outside the pool and had no shard held 195 MB at the median, against 80 for peers that never vote.
- After the read-back, about 1% of the honest peers said that they were not serving.
