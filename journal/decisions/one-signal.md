# One signal, and a waitlist

**This design was built and not merged, and its code was not kept.** It failed one existing test, and was worse than the present gate in [some cases](#what-is-left). [A smaller waitlist](waitlist.md) followed.
It would have replaced the gate of [the first window](first-window.md). Figures are of `harborline-sim 1 --load`, one run each, with the cases of that entry.
"Thousands" carry 9,000 a second, and their refused callers come back.

## The problem

Among 20,000 peers an epoch's edge lost 3 s of rounds and cost callers 22 s, nearly all of it in waiting out `Retry-After`. Whatever found no room in 0.9 s was refused, and each quiet gateway spaced its few refused callers by its own noisy rate.
The last attempt ended with two needs: a way to tell a surge from a slowdown within a second, and members that say when to return.

## What we chose

Limiting and refusing are separate decisions. A limit only moves the queue to the gateways, so it can come early and cost little. Refusal goes by the **size of the backlog**, in seconds of the usual load, which only the gateways together can see.
A surge of three times capacity makes that 6 s within about two seconds. A slowdown that loses 4 s never does. Each gateway reports its own, and members tell the median, which is both the verdict and the time to return.

A window is a target's worth of the rate at which its link is served, or of an equal share. That needs no second throttle for a flood, and its first value already fits the load.

We had planned to refuse once the trip had been late for 2 s and was not falling. We did not build that: a slowdown's trip rises for as long as the slowdown lasts, and once gateways hold the queue a member's trip no longer shows it.

## Old against new

The new figures also have that day's changes to payloads and proofs, unless they are marked *, which are of the new gate by itself before its last fixes. A cell has the worst spell's p99 in seconds, and the most callers of a spell that were refused at first.

| case | old | new | new by itself* |
| --- | --- | --- | --- |
| slowdown | 6.4, 22% | 5.5, none | 5.6, none |
| disks | 3.8, 5% | 3.6, none | **6.5**, none |
| offices | 16.4, 55% | 2.2, none | 3.3, none |
| a mild overload of 10 s | 10.2, 27% | 5.3, none | 5.1, none |
| a stall of 3 s at 70%, and its slowest caller | 7.1, 1.3% | 6.6, none | 6.1, none |
| a stall of 10 s at 70%: the slowest | 39 | not read | 31 |
| five times capacity: goodput | 91% over 15 s | 89% over 25 s | 92% over 15 s |
| the same: new callers from 5 s afterwards | 37% never served | p99 0.6, none refused | p99 0.7, none refused |
| a stall of 3 s at half of capacity, on version 3: refused | 0.4% | **3.3%** | |
| a skipped round at 80%: the p99 of the next spell, whose limit is 1 s | 0.9 | **1.2** | **1.3** |

On real peers, with `scripts/gateways stall:1200 overload:2200 --times 5 --seconds 6 --peers 100 --dev-flags='--voters 8 --liars 10 --site-delays'` on 16 cores, every history passed. These are single runs on a busy machine, and the new program also has that day's other changes. Its p99 before the overload was already 1.4 s, against 0.7.

| | old | new |
| --- | --- | --- |
| a stall of 6 s: calls refused; the slowest, s | 443; 8.2 | none; 8.3 |
| its p99 from 5 s afterwards, against before, s | 1.0; 0.8 | **1.7**; 0.7 |
| 11,000 a second for 6 s: booked a second meanwhile | 2,612 | **2,287** |
| the p50 and p99 of calls that were served at once; of refusals, s | 3.3, 5.7; 1.7, 3.2 | **5.6, 11.4; 2.4, 4.5** |
| its 66,000 requests that were never served | 7 | **3,701** |
| the p99 from 5 s afterwards, s | 24.6 | 5.5 |

### A race that settled little

We then raced the branch against its parent, three times each, on a quiet 32-core EPYC:

```text
scripts/gateways steady:2400 stall:1400 overload:2000 --peers 500 --dev-flags='--voters 16 --liars 10 --site-delays' --warm-up 4 --usual-seconds 8 --seconds 10 --cores 0-15
```

**We guessed the capacity wrongly.** It was under 2,000, so the first mode was itself an overload, and the stall came near capacity. Five of the six runs then ran out of time in the last mode, and all three of the parent's did.
Every history that was checked passed.

| | old | new |
| --- | --- | --- |
| 2,400 offered: booked a second | 1,274, 1,505, 1,817 | 1,442, 1,988, 1,583 |
| its p99, s | 41, 41, 35 | 43, 8.5, 24 |
| after a stall of 10 s at 1,400: p50, s | 13.6, 10.5, 11.5 | 13.9, 2.3, 7.4 |
| never served around that stall | 46, 38, 92 | **1,481**, 3, 8 |
| 6,000 offered: booked a second | no figure | **442, 576**, and no figure |

Neither gate keeps its goodput when gateways and members are short of the same cores. The new one is usually better after a stall, and its worst run was much worse.

## What failed on the way

| tried | what happened |
| --- | --- |
| Taking any trip that stayed late for 8 s as the new base | A surge's first backlog lasts that long. At three times capacity, 1,700 to 2,400 simulated bookings were under way, against 500 to 750 before |
| Taking it as the base once *that member's* rate had fallen | Members share one log. One with a higher target took the others' share, so their rates fell, and they raised their targets in turn. A quiet broker's slowest booking took 4.5 s. The evidence is now what the whole log carries, and the allowed queue is nearly the same for all |
| Letting an excused base decay all the time | In a federation that had become slow, goodput swung between 90 and 580 of 1,000 a second, and refusals never ended |
| A client's usual rate from the operations that it starts, and not those that end | A client that starts in a surge takes the surge for its usual load. In the model, calls were held for up to 60 s |
| A rest of 1 s for a fraction of a window, which fits Little's law better than 250 ms | The model's 3,000 clients swung every 10 s, and booked 85% |
| No immediate term in the window | The same clients swung every 15 s |
| A client that trusts its own count within 1.5 standard deviations | 4% were refused in a slowdown, whose p99 was 14 s. With three, none was |
| Callers that return at 0.4 of the usual rate, and a waitlist of up to 9 s | After a stall of 10 s the slowest still took 30 to 31 s |
| No report of reads' lag | A client that is short of cores keeps its members idle, so no trip is late. On real peers it booked 211 where the old gate booked 4,413, and had not recovered 12 s later. The lag now counts toward that link's trip |
| A mean of all links' trips as the base, and any link's refusals as the sign of an overload | Replayed transactions have their receipts at once, so one stranger could make every link late, or open the gate. Both are medians of brokers now, and an old receipt counts for nothing |
| Version 3's message with the plain window | 356 of 1,100 bookings by 0.2.0's clients were refused after a stall of 3 s, where 0.2.0's members had none refused. They now get 4 s of the usual load until most refuse |

## Hedging

Direct and forwarded reads had a timer and a rule each. They now share one (`client/rpc/hedge.rs`), which also allows for the length of the peer's recent answers. A member's hedging among keepers, and a client's among members for nonces, keep their own rules.
The first fetch of a long page is still hedged, unless its answer has begun to arrive. This was not timed.

## Dialling

Members called keepers, which they could do only once they had the registry, 156 to 32 blocks before the edge, and half of those links came after it. Keepers now call members, since a keeper has the roster soon after the draw.
By arithmetic, 800,000 links then take 310 to 440 blocks, at about 11,000 a second, and none is made at the edge. Handshakes peaked at 47,000 a second before. **This was not measured:** the simulation has no handshakes.

## What is left

- **The code is no shorter.** Without tests, the gate went from 647 lines and 31 named constants to 579 and 14, and about 90 lines of the mempool that fed it went too. The client's flow control went from 776 and 32 to 880 and 28, and hedging from 448 and 12 to 510 and 15. A dozen factors are now written in place.
- After a stall of 10 s at seven-tenths of capacity, some callers wait over 22 s. Returning callers and new ones together exceed capacity, and a gateway cannot tell them apart.
- At 80% of capacity, the p99 after a skipped round is 1.2 s, over its test's limit. With no link ever limited it is 0.9 s, and with later thresholds 1.0 to 1.1. So a limit is not as free as we meant, and we did not find why.
- At five times capacity the first 5 s carry a third of capacity, so 25 s carry 89%.
- Below protocol version 4, a short stall gets more calls refused than it did.
- Whether the lag of reads again saves a client that is short of cores was not shown: on a machine with a load of 150, old and new both collapsed.
- A call that is put on the waitlist in an overload's first two seconds may wait for 20 s.
- A member cannot check reports. If most of the brokers that use it lie, it limits a broker that has had no trip lately.
- Nothing here was run among thousands of real peers.
