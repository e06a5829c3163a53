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

## What is left

- **A client has no limit until a server has answered.** In `refused_after_overload.py` a hundred new clients let in about 85,000 bookings in 4 s, which took a minute to end, so that case fails. On the same busy machine 7ef6f398 failed it too, with waits of 100 s. A window that starts small and grows with what ends was not tried.
- Admitted bookings take about five times the usual wait.
- A request that comes in a stall's first 6 s is held, and refused late if the stall goes on.
- By reading, a broker whose heavy transactions double most rounds on slow links would have the others limited.
- Rust and Python callers under a request key get the time to come back only in the error's words.
