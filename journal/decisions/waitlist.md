# A waitlist at the gateway

This takes the one idea of [the gate with one signal](one-signal.md) that clearly worked, and builds it on the client alone, with no change of messages or of members. [The manual](../../docs/design/overload.md#the-waitlist) has the rules.
Figures are of `harborline-sim SEED --load --machines 4 --come-back`, against ab207fd4. "Thousands", "slowdown", "offices" and "mild" are [as before](first-window.md#the-problem), and thousands usually offer 6,300 a second, which is 70% of capacity.

| further case | what thousands meet |
| --- | --- |
| **stall** | Half of the members are paused for 3, 5 or 10 s |
| **double** | 12,500 a second for 10 s, of which about 10,400 are carried at best |
| **lasting** | 11,500 a second for 40 s |
| **twice**, **five times** | 20,000 a second for 15 s, or 45,000 for 6 or 15 s, and then 4,500. No caller comes back |

## The problem

Whatever found no room in 0.9 s was refused, and refused callers return at a quarter of a gateway's rate. So a backlog of 4 s, which one queue would have served with waits of 4 s, cost some callers 20.
With a waitlist that never overflowed and the gate unchanged, the worst p99 of "mild" fell from 19.2 s to 6.8. **The refusals made the tail, and the limit did not.**

## What we chose

A client holds as many calls as its usual load explains. Where no call waits 0.9 s, it does just what it did before.
A cell has the p99 of the whole run in seconds, and then the most callers of one spell that were refused at first, for each seed from 1 on.

| case | before | after |
| --- | --- | --- |
| slowdown | 4.4, 3.9, 4.9; 18, 19, 24% | 4.0, 3.9, 3.7; none |
| offices | 2.4, 2.2, 5.6; 0, 0, 23% | 2.4, 2.2, 4.5; none |
| a stall of 3 s | 5.4, 5.1, 5.3; 0.5, 1, 1% | 5.7, 5.1, 5.3; none |
| of 5 s | 9.1, 9.1, 7.9; 16, 13, 28% | 9.7, 8.3, 7.4; 0, 0, 0.2% |
| of 10 s | 23.4, 26.3, 30.2; 88, 89, 95% | 14.5, 14.3, 13.5; 1, 3, 2% |
| mild | 14.6, 12.7, 13.9; 55, 42, 51% | 6.4, 5.3, 6.1; 1, 1, 3% |
| double | 17.6, 17.4, 16.5; 48, 51, 46% | 7.2, 7.1, 7.3; 0, 0, 1% |
| lasting | never; 29% | 53, 43, never; 3, 1, 2% |
| five times for 15 s: goodput in each 5 s, and the p99 from 5 s afterwards | 2,700, 10,600, 9,900; 0.5 | 2,700, 11,800, 9,300; 0.5 |

On 100 real peers, `scripts/gateways stall:500 --seconds 8` served every request and passed `check`, before and after, with a p99 of 0.69 and 0.75 s from 5 s afterwards. Those were single runs at a light load, and the new program was a test build.
They show only that nothing broke. [A later race](../measurements/the-waitlist-and-kept-dates-raced.md) has a longer stall and an overload on real peers.

## What each part gave by itself

Each row was raced in a throwaway build, on the draft of its time, so rows do not add up.

| part | case | without | with |
| --- | --- | --- | --- |
| a list of 10 s of load, with a margin of two deviations | double: p99; refused | 17; 50% | 11; 9% |
| a longer list, and a usual rate that allows for a short history | the same | 11; 9% | 7.4 to 8.6; up to 3% |
| slow start after a stall of over 6 s | a stall of 10 s: p99 on three seeds; refused | 15.2, 14.7, 16.7; 7 to 14% | 13.4, 14.0, 14.7; 1 to 5% |
| a window that stretches with the list | lasting: p99; refused | 36; 8% | 11; 1% |
| a margin that grows with the backlog's age, and closing on an early overflow | five times for 6 s: refused 6 to 12 s afterwards | 34% | 2 to 9% |
| a review's fixes, together: reporting a backlog as a refusal is reported, a ramp for the stretch, closing the list after a wait in vain | double: p99 on three seeds | 5.9, 6.2, 5.7 | 7.2, 7.1, 7.3 |

We took that last cost for safety. Without the report, members lift their limits after 8 s with no refusal, and thousands of gateways would start their lists at once. The simulation did not show harm from that.
The p99 of "lasting" was 11.4, 9.5 and 11.6 s before those fixes. It turns on whether one gateway of the hundred loses its list, and undoing any one of four fixes left it at 19 to 55 s.

## What was tried and not taken

| tried | what happened |
| --- | --- |
| While no one is refused, a target of 0.5 s for the wait for the log, or windows that grow three times as fast, or both | Better on seed 1 of "double", and worse on seeds 2 and 3 |
| A first window of 4 s, or a quarter of the weight for the wait for the log | No gain in "double" or after stalls |
| No limit for the log or for rounds at all | The p99 of "double" rose from 7.8 s to 10.4, and of "mild" from 5.5 to 6.6. So those signals stay |
| One more operation for each on the list, in place of a factor | It helped as much, but members cannot take it back by lowering a window |
| Asking callers back sooner while few are refused, or while the list is open | The slowest caller gained a fifth to a third. It was not worth another rule |
| Refusals that cost two or three places | Recovery from twice capacity was hardly quicker, and more gateways lost their lists by chance |

**Our wrong guesses.** We expected that members' windows held the load under what the log carries, and looser ones gained nothing. We also suspected the gate for the p99 of over a second at four-fifths of capacity.
On eight seeds it was 0.9 to 1.4 s, and 0.9 to 1.3 with no limit for the log or rounds.

## What it costs

One quiet gateway cannot quickly tell twice the load from chance. So in a real overload it first fills its list, and still serves that afterwards.

| | before | after |
| --- | --- | --- |
| twice capacity for 15 s: simulated bookings under way at its end; new calls are served as usual | 540; from 5 s afterwards | 1,470; from 10 s |
| the same with callers that come back: refused in each 5 s afterwards | 14%, 0, 0 | 52%, 22%, 0 |
| five times for 6 s: refused 6 to 12 s afterwards | 0.4% | 8% |
| the log alone overloaded: the p99 from 5 s afterwards | 1.4 s | 2.4 s |
| the longest wait for a refusal | 7 s | 20 s |

A gateway that is stopped lets its calls end for 5 s. By reading, one that is stopped in a hiccup cuts off the calls on its list, whose callers then cannot know that nothing was sent.

## What is left

- **After a stall of t seconds, the slowest caller does not always meet 2t + 2.** It took 8.4, 6.6 and 7.1 s after 3 s, and 13.9, 11.8 and 10.7 after 5. After 10 s it took 40 s on one seed, and on two a caller was never served.
- About one gateway in a hundred overflows by chance. It then loses its stretch too, falls far behind, and gives its callers long waits. Only members can see that the other gateways are not overflowing, and to say so would change a message.
- The gate still has three signals, two throttles and two excuses, and hedging still has several rules. The client's flow control has grown.
- Nothing here was run among thousands of real peers.

The code of the options that were not taken is in commit 3a1be810, which reads each from the environment.
