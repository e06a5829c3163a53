# The second overload

[A race](../measurements/the-waitlist-and-kept-dates-raced.md) left a cliff unexplained: 8 s of overload on real peers often gave a p99 of 40 s from 5 s afterwards. And after a stall of 10 s, a few callers waited a minute.
Both were rules that fed themselves. [The manual](../../docs/design/overload.md#when-to-come-back) has the new rules, and the parent is 2952626e.

| case | what happens |
| --- | --- |
| **real** | 40 real peers on six cores, with `--voters 4 --liars 10 --site-delays`, are offered 400 appointments a second, and 4,500 for 8 s. They have booked 1,900 in their best seconds. The driver shares their cores |
| **surge** | `harborline-sim SEED --load --machines 4 --pool 16 --outsiders 84 --clients 100 --literal --come-back`, whose capacity is 9,000, is offered 3,000, and 45,000 for 10 s |
| **stall** | The same at 6,300, with half of the members paused for 10 s |
| **twice**, **lasting** | The same at 6,300, and then 20,000 for 15 s or 11,500 for 40 s |

Real figures are single runs on a machine with a load average of 100 to 260, so counts mean more than waits. **The race's own case, of 100 peers, was not repeated:** our one try ran out of time.

## Refused callers came back too fast

We counted first calls, repeats and refusals in each second of "real".

| the parent | first calls | repeats | served | refused |
| --- | --- | --- | --- | --- |
| the surge's fifth and sixth seconds | 4,300 | 8,900 | 1,900 | 11,700 |
| its last two | 4,800 | 4,200 | 600 | 9,100 |
| 5 to 12 s after it | 400 | 1,700 | 1,500 | 570 |

`Retry-After` was at most t² / 2 s for a caller who was refused t seconds into an overload. So the callers of the first seconds came back at 1 / (1 + t) of the rate at which they were refused, whatever the capacity.
[That bound](after-an-overload.md#callers-repeats-were-the-second-overload) was chosen on overloads of a minute, whose first seconds are long past when they end. A short surge has only first seconds.
Its repeats kept the peers full, and a new caller who was then refused went to the back of a line of 30 s.

**Our wrong guess** was that the simulation does not show this. Its test of five times capacity merely had no caller come back.

We infer, and did not show, that this is what decided between the race's two outcomes: its quick runs refused about 20,000 calls at first, and its slow ones over 50,000.

## What we chose

The bound stays for an overload's first 2 s, and for as long as nothing ends. After that it rises to 10 s for each operation that has ended in the overload.

Our first design had no bound after the first second, and mended "surge" fully. A review showed its cost: a burst of 2 s at a gateway that knew no rate could be told to wait five minutes. So we took the weaker cure.

A cell has the share of new callers that were refused, even if only at first, in each 5 s after "surge" on seed 1. Here and below, one who came back and then gave up counts twice.

| `Retry-After` | refused | |
| --- | --- | --- |
| at most t² / 2 s | 72, 55, 44, 15% | the parent |
| or at most 4 s for each operation served in the overload, if that is more | 27, 5, 2, 0% | Hardly anything is served in a surge's first seconds |
| no bound | 11, 0, 0, 0% | A burst's callers would wait a minute again |
| no bound, and returns at half of what the usual load leaves | 15, 0, 0, 0% | A quarter more came back each second. It needs a rate that a new gateway lacks |
| a gap that grows with the overload's age alone | 38, 6, 0, 0% | Refusals begin with a lump, and all of that gets short gaps |
| the same, or the last caller's wait if that is more | 15, 0, 0, 0% | The first design. Its p99 was 0.55 s from 5 s afterwards |
| at most 4 t², or 8 t² | 52, 3, 0, 0%, or 32, 7, 0, 0% | A burst of 2 s would wait 16 or 32 s, and not 2 |
| **t² / 2 s, or after 2 s, 10 s for each that has ended** | **16, 3, 0, 1%** | Seed 2 had 11, 0.3, 0, 0.3%. Callers still return in waves, so the p99 is 2 to 3.4 s from 10 to 20 s afterwards |

**The rule that we chose ran on real peers only [later](../measurements/release-0.3.0-raced.md#the-last-changes-against-5e155e28).** A near one ran here, which allowed 2 s for each operation from the start. In two runs its last refusal came 1 and 4 s after the surge, and the p99 from 5 s afterwards was 0.8 and 1.4 s, against 0.7 and 0.9 before.
The first of those also had the larger first window and the quicker returns. In a third run the driver fell behind, as told below.

On real peers, with two threads for the driver:

| "real" | the parent | no bound, in a throwaway build: two runs |
| --- | --- | --- |
| booked a second in the surge | 1,064 | 1,319, 1,335 |
| repeats in the surge | 27,600 | 1,700, 1,300 |
| the last refusal, in seconds after the surge | over 11 | 1, 1 |
| p50 and p99 before, ms | 423, 638 | 461, 690; 446, 700 |
| from 5 s afterwards | 1,549, over 20,000 | 732, 1,160; 478, 676 |
| all peers' resident memory before the surge and at its end, GB | 3.7, 4.8 | 3.7, 4.9 |

The last run's history passed `check`. The others were cut short, and not checked.

## What it costs

**More of a surge's own callers give up.** In "real" with no bound, 10,000 of 36,000 were asked back after their 60 s of patience, against 30 under the parent, which served them at the new callers' cost.
They came back at about 250 a second, which is an eighth of capacity and not the quarter that was meant. Nearly half were refused in the first two seconds, before the surge's first bookings had ended and shown the gateways' rate.

A burst that is still refused after 2 s, while its gateway is being served, now comes back at a quarter of that gateway's rate. That was not timed.

## Where the cores go

Goodput in "real" is 1,300 to 1,400 a second, so **the aim of 90% of capacity is missed.** The surge's first two seconds book about 400 a second, while the gateways read for what they have admitted.
The profile of the parent's surge is flat. The threads that serve sockets, with the driver's, take 41%, and gateways' handlers take 41%. Members and keepers get the remaining 18%, against 29% before the surge. New links were about one a second for each gateway.
A first window twice as large booked 1,550 in one run, and changed nothing in "surge". That is within the noise, so we left it.

**The driver was also wrong.** It had one thread for each 8,000 operations a second of the trace's mean, and so one for the race's surge of 11,000. Here 4,500 a second took 0.6 of a core.
In one run, with a busy machine, that thread began requests 10 s late, so the surge went on for 10 s after its end. Threads now follow the busiest second, which offers the surge sooner and so is no easier. `scripts/gateways` shows `driver_lateness`.

## A refusal cost more than one place

A refusal took half an operation from what the waitlist had earned. With the margin for chance, that is 0.8 to 2 places for a quiet gateway. So a list that overflowed by one overflowed again.
In a trace of "stall", one list went from 15 places to none in 3 s. That gateway then lost its larger window too, and asked callers back after up to 65 s.

Refusals now cost nothing for 20 s after a stall. We first made them free between any backlog's third and twentieth second, which also cut the p99 of "lasting" from 31 s to 11. But lists then stayed full through "twice", and new callers were refused for 10 s longer.

| a refusal's cost | the slowest caller of "stall" on seeds 1 to 7, where 22 s is allowed | refused 10 to 15 s after "twice" |
| --- | --- | --- |
| half, as before | 15, 41, never, 20, 48, 48, 51 | 2% |
| a quarter | 20 and 18 on seeds 3 and 6 | 8% |
| an eighth | 19 and 15 | 10% |
| half, with a wider margin for a short history | 19 on seed 3. It makes an overflow rarer, and no less costly | not run |
| none | 15, 18, 19, 20, 15, 15, 15 | 7 to 12% |
| **none after a stall, and otherwise half** | **15, 18, 19, 20, 15, 15, 15** | **0.4%** |

With no cost, the slowest callers took 8.4 to 10 s after stalls of 5 s, and 5.8 to 6.5 s after stalls of 3 s, on three seeds each.

## Rules that we tried to do without

We switched off one rule at a time in "stall" on seed 3, whose slowest caller takes 19 s. Each changed the run, so none was shown to do nothing, and all stay.

| without | the slowest caller, s |
| --- | --- |
| slow start after a long stall | 27 |
| opening the gates after a long stall | 19 |
| the floor under a window | 18 |
| the bound on a cut's speed | 20 |
| lifting a slack window early | 19 |
| the waitlist's margin for a quiet client's doubt | 19, with twice the refusals |

Hedging's rules were not tried.

## Large writes on slow links

[Writes of 64 KB on links of 2 Mbit/s](../bugs/consensus/write-under-64-kib.md#what-is-left) are not mended by the timers that ignore those bytes. A cell has the slowest of eight writes in seconds, and the skipped rounds.

| | 4 offices | 8 | 12 |
| --- | --- | --- | --- |
| as it is | 12; 43 | 22; 92 | undecided |
| seats allow for every byte over 32 KiB, and not 128 | 9; 42 | undecided | 21; 78 |
| seats allow for 1.6 Mbit/s, and not 4 | 7; 31 | 18; 88 | 31; 99 |
| both | 16; 42 | undecided | undecided |
| the client allows for eight times the uploads | 15; 59 | undecided | undecided |
| `upload_kb_per_s` | 7; 13 | 16; 7 | 25; 13 |

Only the limit on uploads cuts the skips by much. So we suspect that votes wait behind bulk bytes which have already been written, but did not trace that.

## What is left

- A gateway cannot take back a `Retry-After` once it has learned its true rate. Later callers could be fitted in between the earlier ones, which was not built.
- In "lasting", an unlucky gateway still loses its list, since no stall explains its backlog.

The options that were not taken are in commit 3303402d, which reads each from the environment. The first design is in commit 9980c54c.
