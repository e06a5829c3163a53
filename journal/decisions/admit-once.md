# Admit once, and say when to come back

This follows [admission](admission.md), which met its targets in the simulation and [missed all of them on real peers](../measurements/gateways-and-appointments.md#trouble-on-1c4f1790).

Real figures are single runs of `scripts/gateways --peers 100 --dev-flags='--voters 8 --liars 10 --site-delays'` on five cores of a machine with a load average of 100 to 400.
**Capacity moved between about 450 and 1,000 a second from one minute to the next**, so no run shows a share of capacity. Every history of the runs below passed `check`.

## Where the calls waited

Timers in each stage of 7ef6f398's client, offered 1,500 appointments a second for 20 s:

| | before | in the overload |
| --- | --- | --- |
| an admitted booking, median | 0.45 s | 1.7 to 2.7 s |
| one forwarded read | 65 ms | 240 to 400 ms |
| calls at the gateways, a second | 250 | up to 16,300 |
| bookings that ended, a second | 250 | 720, falling to 165 |

**Our wrong guess** was that calls waited inside the gateways. They waited in the driver, which repeated each refused call every 2 s, and those refusals took the cores.
Among 3,000 peers on 88 machines the cause was another: 2,500 a second made rounds of 0.7 s and more, and nothing was refused. By reading, no gate saw that, since work ages only as blocks pass it by.

## The design

[The manual](../../docs/design/mempool.md#load) has the rule. Allowances that only pace are gone, with the waits of 7 and 14 s and the conditions on refusing.
A refusal under a request key is still "unknown". Another call may have booked, and to find out would cost the read that was refused.

## What each change gained

| change | where | before | after |
| --- | --- | --- | --- |
| `Retry-After`, the one rule and the new waits, **not measured apart** (c9eb69ea) | real, 1,500 a second | 303 booked a second; from 5 s afterwards, p50 17 s | 514; 0.75 s. Refusals took 0.93 s at the p99 |
| a loose window from the first sign of a backlog, and one question for an allowance at a time | simulated thousands, goodput in three spells | 2,390, 1,720, 150 | 2,020, 6,170, 7,340 |
| a proxy that has not answered does not count as unlimited | the same | that | 2,120, 7,520, 7,460 |
| a stall excuses only the wait for the log, with the next two rows | the same | that | 4,370, 11,940, 7,760 |
| a fraction of a window rests for a fixed time, and not in proportion to the operation's | a model of 3,000 clients | 68% of capacity | 92% |
| slower cuts | the same | 92% | 98% |
| rounds steered to twice a light one, and not 2.5 times | the simulated quiet broker's slowest | 3,015 ms | 2,886 ms, which is within the noise |

Beside a simulated flood, the others' p99 is 745 ms against 434. Preferring the proxy that reads soonest, and leaving a batcher that fails most brokers, were not timed.

## What failed

- **No limit at all for a backlog's first 0.8 s** (bf64c392). Nearly all of a surge's first 5 s was let in.
- **A fraction as a share of the time** (bf64c392). A slow operation earned a long rest, so all clients swung together every 8 s, and booked 75%.
- **Dividing the window by the present wait**, as damping. Every setting booked less.
- **Turns of up to five minutes from the first refusal** (5654c9b0). On 88 machines, a burst of three calls at each gateway was told to wait 51 to 96 s. A wait is now no longer than the overload has lasted.
  By arithmetic, repeats then keep a long overload up for about as long again. That was not measured.
- **Keeping to warm links in a stall** took gateways' handshakes only from 8.7 a second to 6.7, which may be noise.

## Real peers, on 0fb79ecb

| | |
| --- | --- |
| 3,000 a second for a minute | 668 booked a second. Admitted calls: p50 2.3 s, p99 4.1 s. Refusals: 5 and 907 ms. Before: 436 and 692 ms. From 5 s after: 862 and 1,383 ms. Memory 2.1, 3.6 and 4.5 GB |
| 1,500 a second for a minute | 1,020 booked a second. Refusals: 7 and 990 ms. From 5 s after: 1,106 and 1,863 ms. Memory 1.8, 4.1 and 5.8 GB, so it follows what is booked and not what is refused |
| a stall of 30 s | All were served. Messages were 0.29 of before, and handshakes 4.8 times. The p99 was 632 ms before, and 1,192 ms from 5 s after |
| one broker's 2,000 a second, beside 100 | It booked 179 a second. The others' p99 was 1.7 s, and none was left unserved. The spell before was disturbed, with a p99 of 7.6 s |

On 88 machines, b356357d booked 1,620 a second of 2,500, and 1,760 of 5,000, through 2,700 gateways.

## What was tried against it

Counts are from the client's tests, with real seats and keepers in virtual time.

| attack | what happened | now |
| --- | --- | --- |
| a batch of 1,000, while proxies admit nothing for 3 s | 256 were booked. A refused lane is refused at once, so all the other rows failed together | All are booked: rows are tried again for 15 s from the batch's first refusal. Keeping them in the queue was not tried, since the broker's other calls would wait behind them |
| one lying proxy, 10 idle seconds, and 50 bookings of over a second each | 47 were refused. The honest proxies had not answered lately, and only the oldest allowance was asked for | None is: while only a minority limits, all are asked |
| the same with two lying proxies | 49 were refused, where 7ef6f398, by reading, only paced them | A known issue. If one proxy's "unlimited" stopped refusals, one liar could make every refusal of a real overload late |
| a limit that only delays, as on a silent shard's reads | By reading, nothing bounded the wait once those of 7 and 14 s had gone | 7 s |
| an enrolled key's forgeries | They slowed every job of the enrolled keys' lane | The key, with all that it has queued, moves to the strangers' lane for a minute. Its broker's other keys stay, since it may be stolen. Each key can still spoil one job a minute |
| long and heavy rounds, whoever causes them | A gate limits every broker | A known issue, shown on a gate alone |
| false reports from two of a gate's three brokers | One wait of 70 ms leaves the third limited while the lies last | The same |

**What held.** On four real peers, before these fixes, imports of 1,000 and 5,000 rows booked every row, and so did 5,000 while two or three peers were paused for 1 or 3 s.
The rest is by reading. A refusal comes before anything is signed, and is "unknown" under a request key. A bulk eviction that is refused part-way says that it is unfinished. A revocation's transaction passes no admission.
A window is a whole number on the wire, and every duration made from a float is bounded first, so no allowance panics a client. Proxies that are new at an epoch's edge are unheard, like the idle ones above.
A call that succeeds can still have a `Retry-After`, if a side write that it can do without was refused (`freight/ops/old_days.rs`). Its result is right.

**Tests that the design changed.** The test of an overdue block had gone with no replacement, and now has one: no limit is set for that alone, and none is eased.
`liars_that_admit_nothing_take_away_only_their_own_part` had come to accept a window of 2 from one liar, which hid the second fault above. The others are as strict as they were.
The client's harness delivers neither `WantAllowance` nor `LoadReport` to its peers, so there a test answers for the proxies.

## What is left

[An overload that fed itself](after-an-overload.md) has the later changes.

- **A client has no limit until a server has answered.** In `refused_after_overload.py` a hundred new clients let in about 85,000 bookings in 4 s, which took a minute to end, so that case fails. On the same busy machine 7ef6f398 failed it too, with waits of 100 s. A window that starts small and grows with what ends was not tried.
- Admitted bookings take about five times the usual wait.
- A request that comes in a stall's first 6 s is held, and refused late if the stall goes on.
- Rust and Python callers under a request key get the time to come back only in the error's words.
