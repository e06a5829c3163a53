# An overload that fed itself

This follows [admit once](admit-once.md). Real figures are single runs of `scripts/gateways --peers 100 --dev-flags='--voters 8 --liars 10 --site-delays'`, on six shared cores of a machine with a load average of 80 to 370.
Counts mean more than waits there. Nothing here was run on many machines, and the changes were not measured apart unless a row says so.

## Callers' repeats were the second overload

On c641dc02, `overload:700 --seconds 60` booked 706 a second. In the 12 s after it, new requests came at 350 a second and **repeats at 1,000 to 1,700**. From 5 s after it, 1,109 of 2,711 new requests were never served.
A caller refused t seconds into an overload was asked back after at most t. An excess of twice capacity therefore came back at the whole of capacity, for as long again.

| bound on `Retry-After` | rate of returns, by arithmetic | |
| --- | --- | --- |
| t | all of capacity | the fault |
| none | a quarter | told a burst of three calls to wait 51 to 96 s, [on 88 machines](admit-once.md#what-failed) |
| 8 t | a quarter | not built: a burst that lasts 2 s would wait 16 s |
| **t² / 2 s** | a quarter, from the seventh second's callers on | |

| `overload:700 --seconds 60` | c641dc02 | this entry's first draft |
| --- | --- | --- |
| booked a second, and cores used | 706 on 3.5 | 689 on 3.4 |
| repeated calls | 149,949 | 36,227 |
| repeats a second in the 12 s afterwards | 1,000 to 1,700 | 110 to 180 |
| new requests from 5 s afterwards that were not served | 1,109 of 2,711 | 0 of 2,790 |
| p50 and p99 before, in ms | 377, 636 | 810, 1,343 |
| the same afterwards | 4,417, never | 775, 1,768 |
| the overload's requests: served in the end, failed, unknown | 72,273, 0, 54,220 | 45,805, 80,449, 77 |
| gateways' handshakes a second; messages about transactions | 10.4; 943 | 4.9; 692 |

Both histories passed `check`. The draft asked for fewer allowances than the present code does, as told below.

The price is that more callers are asked back after their patience has ended. A minute at three times capacity leaves two minutes' work, which takes eight at a quarter of capacity.

**A refusal that is certain.** A gateway cannot say "failed" under a request key, since another call may have booked. It can say that this call sent nothing, which `Harborline-Sent: nothing` does.
The driver records `failed` if every call of a request said so, and `check` holds that to the read-back.

## Memory follows bookings, and not the overload

| c641dc02, all peers | booked | refused calls | MB at the end |
| --- | --- | --- | --- |
| 18 s at 350 a second, and a minute at 2,100 | about 48,000 | about 180,000 | 2,196 to 4,499 |
| 138 s at 350 a second | about 46,000 | hardly any | 5,003 |
| 30 s at 3,600 a second, on starved cores | about 2,000 | over 100,000 | 4,314 to 4,326 |

What holds that memory was not found.

## What a quiet client did when the log was slow

Among 20,000 gateways each books once in 2 s. These causes were found by reading, and the client's tests show the first three.

| cause | now |
| --- | --- |
| Its estimate of a receipt's time is of 16 samples, which is half a minute. Until then each transaction was sent twice, and its proxy marked silent | While its proxies all set limits, a receipt gets 3 s |
| Time alone earned a hedge every 2 s, which is one for each booking. A hedged read goes to another keeper, often over a new link | Time then earns only a resend |
| A late or busy proxy was replaced every 4 to 20 s | One a minute is, while the client's transactions get receipts |
| One lapse ranked a proxy behind every batcher, so the next question about the log opened a link | A member that has never answered ranks as one with a lapse |
| Each forwarded read's answer brought an allowance | Only receipts and rejections do |

**What failed.** Asking for an allowance only when no answer had lately brought one (41dde021) saved about 7% of simulated clients' messages.
But the unused proxies' windows went stale, and the bookings under way swung between 413 and 749 in an overload's last 40 s, against 427 and 600.

## Two lying proxies, and new clients

Two liars got a burst refused for two reasons. Only the oldest allowance was asked for, so the honest proxy was not. And the excess over what that proxy had earned was refused.
A proxy with no known limit is now always asked, and while a working one has room the excess waits. One liar can so delay only an overload's first refusals, since refusals stay prompt once they have begun.

A new client starts with a window of 256, and each receipt adds two. We chose 256 by arithmetic: a client that offers 7,500 a second is held for two round trips.

## The read-back

Each driver asked for up to 256 lists at once, and dropped all at the first that took 60 s. It now starts with eight, adds one for each answer within 2 s, and takes one away for any slower answer or refusal.
It gives up on an overloaded gateway only when no list at all has been answered for ten minutes.

## When to come back

Among 20,000 peers, 16,000 a second against a capacity of about 12,000 lost 4.6% of requests, whose callers were asked back after their 60 s of patience.
Refused callers were spaced by the rate at which the gateway's operations had ended in the last 4 s. A quiet gateway refuses just when none has ended lately, so it spaced them up to 20 s apart.

A throwaway queueing model showed that loss only when gates limited some gateways hard and others not at all. We did not confirm that real gates do. With even limits it lost 0.3%.
Each cell below has the requests lost at 1.35 times capacity for 25 s, and then the new requests refused from 5 s after a minute at three times capacity.

| callers are spaced by | capacity of 0.66 a second for each gateway | of 0.2 |
| --- | --- | --- |
| the last 4 s | 8.3%, 0 | 1.9%, 1.4% |
| the last 4 or 30 s, whichever is more | 7.5%, 0 | 1.9%, 1.3% |
| the last 4 s, and at most 5 s apart | 3.1%, 0 | 0, 44% |
| **the best 4 s, fading over two minutes** | 2.1%, 0 | 0.5%, 6.4% |

The best recent rate needs no constant that fits only one size of federation. It overestimates a very quiet gateway's rate, which is the cost in the last cell.

Among 100 real peers the rule changes little. With `overload:700 --seconds 60`, side by side, the old rule booked 1,345 a second and the new 1,365. From 5 to 7 s afterwards, repeats came at 335 and 400 a second, and the p99 was 742 and 722 ms.
Then an epoch ended, at height 300, and three blocks took 2.5 s. That made the p99 of the whole spell 3.9 and 12.3 s, and got 27 and 266 calls refused. Two runs of the new rule at `overload:900` met the same epoch's end:
one had a p99 of 3.4 s, and one left 86 of 3,669 requests unserved, since a caller refused within 10 s of an overload still waits behind all of that overload's callers.

## A stall's callers

The p99 of 37 s that followed one stall did not come again. These are stalls of 30 s among 100 peers, and every history passed `check`.

| callers wait | load a second | p99 before, and from 5 s after, in ms | returns against the load, about 5 s after | clients' messages in the stall, against before | the stall's requests unserved |
| --- | --- | --- | --- | --- | --- |
| **up to 20 s** | 200, on many cores | 534, 763 | 1.6 | 0.35 | 0 |
| | 350, on six | 493, 690 | 1.6 | 0.27 | 0 |
| three quarters to all of the stall's length (b79ab84a) | 550, on six that carried about 950 | 702, 59,234 | 1.6 | 0.20 | 4.8% |

By arithmetic the longer wait brings callers back at little over the usual load. But all who came in the first 6 s are refused together, and stay together. Returns were no slower, and some callers ran out of patience, so it was reverted.

## The surge that outlasted its end was the driver's

`refused_after_overload.py` gives `bench` a hundred clients on six cores. Each had a thread, and busy cores are shared by thread. The busiest client, with 6,500 operations a second, began its first second's operations 17 s late.
So the surge was still being offered 7 s after its end in the trace. Clients now share as many threads as there are cores, balanced by load. The case and its trace are unchanged.

| | the last second with a refusal, where the surge ends at 15 | the busiest client's median lateness in the first second |
| --- | --- | --- |
| a thread for each client, one run | 22 | 17 s |
| a thread for each core, three runs | 17, 17, 17 | 1.1 s, in the run that was traced |

A second reader checked, without running the case, that this does not ease it. Each client keeps its own links and window, and a late driver only shortens the time for settling. The peers do get a larger share of the cores, and the case asks only that the surge has some refusal.

## What was tried against it

**Three lying proxies could keep a client for ever.** They had only to set limits, answer "busy", and send receipts every 20 s. Those could be of anyone's transactions, so none of the client's had to reach the log.
Only receipts of its own count now. That alone would still let liars keep it on a trickle, so proxies are also spared for no more than a minute at a time. In a real overload a client then dials about once in 80 s, where it once did in 12 s.

These held, by reading:

- Every transaction passes through `see_through`, on its caller's task. The exceptions are proofs of freshness and notes of strandings, which are no part of a request, and shared additions, which hand the flag back.
- The driver's checker is no less strict. A request that was `unknown` and is now `failed` must be absent from the read-back.
- Slow start only delays, and a spreadsheet books a bounded number of rows at once.

## What is left

- **A mild overload among thousands of gateways** has not been run with the best recent rate. The model still loses 2% where gates limit unevenly.
- **A stall still opens links.** In `stall:70`, gateways' handshakes were 2.3 times those before. Of 91 gateways' first messages on a new link, 163 were clients' questions for the tip, and 97 their peers' for the next header.
- **A stall's callers return within 20 s**, at up to three times the usual load. That is an overload if the usual load is over a third of capacity.
- **Most new links are the archive's.** In the overload above, 3,870 of about 4,450 were opened by a question about the archive, and about 300 by clients. That may explain the handshakes among 20,000 peers too.
