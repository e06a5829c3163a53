# Where the time goes

## The question

[Earlier runs among 20,000 peers](appointments-on-many-machines.md) had leases, 500 million keys and machines that were full at 13,000 appointments a second. None followed a booking.
Under default settings and with 2 billion keys, which stage of a booking grows with the rate, which signal closes the gates, and what breaks first while cores are still idle? The answer sets the order of the next speed work.

One machine cannot say: it holds neither 400 busy members nor the keys. Those runs fit 217 cores of fixed cost and about 28 ms an appointment, and stopped with two-thirds of the cores busy.
So 20,000 a second would fill 1,200 cores, and hide any other limit. We use 200 machines of eight cores, which that rate should half fill.
A shard takes 240 MB. With 6 keepers a machine has 7.4 GB of shards on average, and the fullest about 12. The default of 20 keepers would need 25 GB on average, which these disks do not have.

## The answer

**These machines booked at most 15,200 appointments a second, with a third of their cores idle. No rate had a p99 of 1.5 s.** At 8,000 a second the typical booking took 1.2 s, where the network needs 0.33.
Rounds lengthen first. A booking waits for six to nine rounds, so its wait grows with them, and then the gates close on the signal `rounds`. No check found a violation.

## The run

This is one federation of b2377503, which is 0.2.0 with the stages' metrics and a cheaper way to make a facility. It had 20,000 peers of 3,000 brokers and 2 billion keys, in four sites 20 to 70 ms apart.
A tenth of the stake lied, and 5% of the peers were replaced an hour, voters first. No peer, broker or request set an option, so there were no leases. Races and losses of power were not tried.

```text
scripts/fleet run --hosts ... --place ... --dir ... --peers 20000 --brokers 3000 --lead 10 --wait 480 \
  --dev-flags='--voters 3000 --crew 2 --shards 1024 --keepers 6 --epoch-blocks 1000 --keys 2000000000 --roots FILE --liars 10 --churn 5' \
  --facilities 100000 2000:5:appointments 2000:10:appointments 10000:20:appointments ... 40000:15:appointments
```

A second command then held `8000:250:appointments`, at 40,000 further facilities. The machines were held for 28 minutes, which is 760 core-hours with the rehearsal.

**The VMs' hosts were oversubscribed, so every figure is a lower bound.** The median VM lost 6 to 16% of its time to its host, and a tenth lost a third or more. The cores were AMD EPYC, and traffic went through tunnels that use them.

**The check of the steps is incomplete.** One machine, of which over half was stolen, could not make its facilities and offered no load. The other 199 histories had no violation in 1,386,725 commits.
The 0.5% of requests that named its missing facilities failed, and count as waiting for ever. So the steps' p99 is really a p99.5.
**The check of the hold passed**, with 1,908,941 commits. That machine and three more that were over 70% stolen offered no load there, and their peers still served. A first try at the hold was stopped after 5 s, unchecked, since it would have missed the edge.

## The table

Times are in seconds. Machines' shares are of their cores' time until 90% had finished, as the median, 90% and worst. `system` includes the network stack, and the tunnels run in both `user` and `system`.

| phase | limit | half; 90%; last | user, % | system, % | stolen, % | on disk, % | idle, % | sent, Mbit/s | why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| founding: the 46 machines that needed a second try | 8 | 66; 77; 93 | not recorded | | | | | | A fault: see [below](#what-went-wrong) |
| set-up: 100,000 facilities, 51,000 at once | 2 | 109; 134; 189 | 8, 13, 17 | 10, 12, 15 | 9, 25, 58 | 0, 0, 1 | 73, 53, 22 | 74, 130, 177 | Waiting. The last machine was 77% idle, and two calls in five were sent again on the one that we read |
| set-up: 40,000 facilities, 8,000 at once | 1 | 22; 26; 32 | 16, 23, 32 | 18, 22, 25 | 14, 41, 62 | 0, 0, 1 | 49, 23, 11 | 175, 317, 458 | Two of the last three waited, and one was 58% stolen |
| the steps: 100 s of load, 1.9 million requests | 100 | 159; 160; 160 | 20, 28, 36 | 20, 24, 26 | 13, 39, 58 | 0, 1, 4 | 44, 23, 6 | 171, 283, 384 | Waiting. Refused callers tried for 60 s |
| their read-back: 1.4 million | 2 | 40; 44; 99 | 20, 27, 42 | 20, 25, 30 | 13, 42, 64 | 0, 1, 3 | 44, 20, 10 | 138, 207, 319 | Slower machines, with the usual work. The last was 88% busy, and the next two were 62 and 46% stolen |
| **the hold: 8,000 a second for 250 s** | 250 | 252; 253; 273 | 19, 25, 36 | 18, 21, 26 | 13, 33, 54 | 0, 1, 4 | 46, 28, 11 | 138, 217, 571 | Waiting for late answers. The last was half idle |
| its read-back: 1.9 million | 2 | 77; 99; 177 | 20, 26, 43 | 20, 24, 32 | 14, 34, 63 | 0, 0, 1 | 44, 24, 10 | 135, 195, 567 | Slower machines, with the usual work. The last three were 42, 63 and 45% stolen |
| **one booking in the hold** | 0.33 | typical 1.14; **p99 5.9** | | | | | | | The edge. Before it, each 10 s had a p99 of 1.4 to 2.1 |
| **the highest rate** | 54,000 a second | 15,200 a second | 29, 39, 50 | 25, 29, 32 | 6, 37, 61 | 0, 1, 4 | 34, 13, 6 | 243, 405, 1,456 | Rounds of 460 ms |

In the hold, the median member computed on 0.43 cores, sent 54 Mbit/s, wrote its WAL for 3% of the time, and had 1.0 threads waiting for a core. At 90% of members that last figure was 3.8, and at 20,000 a second it was 2.9 and 7.7.
The median keeper used 0.011 cores, and the median gateway 0.007.

### How the limits were counted

They are arithmetic, from unit costs of 0.2.0 that were measured on one machine, and they assume that nothing is stolen.

- **One booking** crosses the network for 325 ms in these sites, in the proof of freshness, the reads and the commit. It needs 13 ms of CPU. With one trip through the log in place of two, the network's part is 195 ms.
- **The rate.** An appointment costs 17.4 ms of CPU on all peers together, so 1,600 cores allow 92,000 a second. It costs 271 KB, and one machine was seen to send 1,456 Mbit/s, which allows 134,000. A block holds 10,900 and takes 200 ms, which allows 54,000.
- **Founding** hashes 60 million rows on each machine, at the 1.07 µs that `harborline roots` took for each. **Set-up** counts a facility as an appointment. **Read-back** counts two forwarded proofs for each booking, at 1.9 ms of CPU.

## The stages at each rate

Each row is one phase of 10 to 20 s, but for the hold. A caller's wait includes its pauses after refusals. Stages are means in ms. Admission is of all calls, and the others are of the calls that were submitted.
The batcher's four stages lie within the commit. The steps began half a minute after an edge, and crossed none.

| offered | booked | caller's p50; p99, s | calls refused | round | admission | freshness | reads | commit | queued | sealed | **notarized** | certified | closings by `threads`, `log`, `reads`, `rounds`, a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2,000 | 1,956 | 1.1; 3.5 | none | 194 | 0 | 469 | 108 | 620 | 109 | 155 | 198 | 58 | 34, 8, 0, 3 |
| 8,000, held | 7,597 | 1.2; 5.9 | 2% | 205 | 24 | 474 | 116 | 696 | 39 | 158 | 332 | 64 | 191, 157, 9, 67 |
| 10,000 | 9,127 | 1.6; 19 | 0.2% | 228 | 3 | 591 | 143 | 917 | 110 | 180 | 412 | 64 | 182, 251, 26, 118 |
| 15,000 | 12,571 | 2.9; never | 13% | 346 | 121 | 899 | 163 | 1,761 | 195 | 284 | 954 | 75 | 159, 525, 15, **931** |
| 20,000 | 12,836 | 5.2; never | 47% | 423 | 376 | 1,064 | 179 | 2,300 | 219 | 316 | 1,385 | 87 | 91, 286, 4, **1,049** |
| 30,000 | 14,202 | 28; never | 59% | 467 | 419 | 1,121 | 197 | 2,120 | 180 | 415 | 1,190 | 71 | 101, 150, 2, **1,035** |
| 40,000 | 15,224 | 57; never | 65% | 457 | 386 | 1,107 | 198 | 2,214 | 28 | 341 | 1,522 | 75 | 118, 150, 2, **1,121** |

In the hold, 4.5% of requests found their doors taken. A closing is one limit that one member set, on a link or on all brokers. Keepers' gates closed 55 times in all.

| ms inside the gateway | admission | freshness | reads | commit | whole |
| --- | --- | --- | --- | --- | --- |
| 2,000: the typical call; the slowest 1% | 0; 0 | 450; 981 | 104; 347 | 575; 2,937 | 1,129; 4,265 |
| 8,000: the same | 0; 34 | 435; 1,239 | 106; 326 | 596; 2,586 | 1,137; 4,189 |
| 8,000: p90 | under 5 | 656 | 192 | 983 | 1,833 |
| 10,000: the typical call; the slowest 1% | 0; 15 | 534; 1,223 | 132; 648 | 799; 3,143 | 1,465; 5,033 |
| 15,000: the same | 17; 50 | 833; 2,937 | 138; 1,177 | 1,564; 5,369 | 2,551; 9,552 |

We held 8,000 because the p99 at 10,000 was 19 s. That was partly the missing facilities and a few starved machines: the median machine's p99 was 3.8 s. So 10,000 might have held too.

## The worst seconds

The edge came 149 s into the hold, after an epoch that was loaded for three-quarters of its length.

| seconds | caller's p50; p99, s | calls a second | round, ms | handshakes a second | closings by `threads`, `log`, `reads`, `rounds` | slowest 1% inside the gateway, s |
| --- | --- | --- | --- | --- | --- | --- |
| 110 to 120 | 1.0; 1.5 | 8,018 | 199 | 2,830 | 1,285, 53, 9, 67 | 1.6 |
| 130 to 140 | 1.2; 2.1 | 7,879 | 198 | 19,942 | 2,544, 330, 56, 402 | 2.4 |
| 140 to 150 | 1.6; 5.9 | 6,550 | 230 | 47,602 | 3,176, 818, 404, 959 | 3.8 |
| 150 to 160 | 3.0; **22** | 10,902 | 261 | 35,242 | 2,617, **24,307**, 496, 8,363 | 6.3 |
| 160 to 170 | 1.7; **21** | 9,826 | 226 | 23,996 | 3,279, 1,236, 140, 826 | 4.8 |
| 170 to 180 | 1.3; 2.3 | 8,632 | 199 | 20,570 | 2,415, 971, 114, 381 | 2.7 |

No gap between blocks was over 0.6 s there. The new pool's first 27 rounds took about 320 ms each, which lost 3 s in all, and the median machine stayed half idle.
The backlog closed the gates on `log`. Most of the worst waits' time then passed outside any gateway, where refused callers wait out `Retry-After`. They were spread over 50 machines, so no slow machine explains them.

## What to do next, in order

1. **Seal later.** The time from a payload's seal to its notarization is the largest growth: 756 of the 1,750 ms that a booking gains from 2,000 to 15,000 a second. It is one round at 2,000, nearly two at 10,000, and about three from 15,000 on, which is the most that a leader seals ahead.
   Slices that are checked as they come would remove the reason for it, and also shorten the round.
2. **Prove freshness without a block.** The proof takes two and a half rounds at every rate, and two-fifths of the typical booking at a light load. It is the largest gain there.
3. **Shorten a seat's round, which sets the capacity.** At 20,000 offered, a payload of about 5,400 took 84 ms to receive and 128 to check, and 2% of blocks were decided ahead, against 79% at 2,000.
   Members then used half a core each, while their threads queued for cores. A quorum needs three-quarters of the honest seats, and a sixth of the members were on machines that were over 30% stolen. So this run cannot say how much of the round is the code's.
4. **Let a hiccup cost its own length.** The edge lost 3 s and cost callers over 20. Dialling evenly may remove the hiccup, but `Retry-After` multiplies any other too. It probably also made a set-up of 2 s take 189.
5. **Inspect snapshots for less.** The archive sent 0.5 to 1.2 GB a second throughout the hold, and 2 GB in the overload. That was a quarter to a third of all bytes, and **half to two-thirds of all messages**, at 3 KB each.
   By arithmetic it is [the first snapshots](../bugs/archive/snapshots-at-full-pace.md): 200 archivists each fetch a whole shard of 240 MB within 512 blocks, which is 0.5 GB a second for each snapshot, and five times the shared pace.
   Each further 0.5 GB a second cost the peers about 45 cores, and a booking at 8,000 a second about 50 ms. The imported shards need 1,024 such snapshots, and after them one is renewed in each epoch.

**Wrong guesses.** We had suspected the gate's first window and the cap on forwarded reads, since members with cores of their own refused work while their rounds kept pace.
Here refusals began only once rounds were long, admission cost nothing below capacity, reads stayed under 200 ms, and `reads` closed under 5% of the gates. Those limits may return once rounds are shorter.
We had also expected twice the cores to carry about twice the 13,700 a second of the earlier runs. They carried a tenth more, though now without leases and with four times the keys.

**Not traced.** In the overload, members' pieces of blocks rose from 7 to 680 MB a second, and one keeper sent 1.2 Gbit/s. Folds cost 96 KB an appointment in the hold, against 77 by arithmetic for a quarter of the keys.

## What went wrong

- **46 machines failed to found**, with "no peer in the code answered". By reading, each machine fetches the genesis file from the first voter that answers, which is the same peer for all, and `dev` gives up if that fetch fails. A second try worked on all 46.
  Twelve machines had not shown this in the rehearsal, where founding took 51, 61 and 61 s, with the median machine 60% idle. The first try's record was lost when we stopped it.
- **Set-up was an overload of its own.** `scripts/fleet` now makes 8,000 facilities at once on all machines together, and fixes the start of the load only when all have finished.
- **One starved machine made a check incomplete.** `--no-load` now leaves such machines out of the load.
