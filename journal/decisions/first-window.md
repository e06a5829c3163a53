# The first window

This follows [an overload that fed itself](after-an-overload.md). Every figure is from the simulation, on seed 1 unless seeds are named. **Nothing here was timed on real peers.**
The options were raced in one throwaway build that read each from the environment, so each row is that change by itself.

## The problem

Among 20,000 peers, an epoch's edge lost 3 s, and callers waited over 20 s. The members' gates closed 24,307 times in 10 s on the wait for the log, while the median machine was half idle.
Disks that slowed down under load halved the goodput for 25 s, though the same disks then carried all of it.

The simulation showed neither, since its disks were always quick and a refused caller never came back. It now has `--slow-at`, `--slow-ms` and `--come-back`.
Each case below is `harborline-sim 1 --load --machines 4 --come-back`. "Thousands" is `--pool 16 --outsiders 84 --clients 100 --literal`, whose capacity is 9,000 a second.

| case | what happens |
| --- | --- |
| **slowdown** | Thousands offer 6,300 a second. For 8 s syncs take up to 600 ms, which loses about 4 s |
| **quiet** | The same from 300 clients with proofs of freshness, on four cores a machine, with syncs of up to 500 ms |
| **disks** | Thousands offer 4,000. From the tenth second on, syncs take up to 500 ms |
| **offices** | Four voters and four clients offer 5,000. From the tenth second on, syncs take up to 700 ms |
| **mild** | 200 clients with proofs of freshness offer 4,500, and 9,000 for 10 s, of which about 8,000 are carried |

A trace of each gate showed two kinds of backlog.

- **A surge** of three to five times capacity closed gates on the wait for threads. That is the overload which stops the log.
- **A slowdown** closed them on the wait for the log, while threads hardly waited. In "disks" the first window was then about 0.17 of an operation from each of three proxies, for a broker that had 0.7 under way.

The first window was a second of the rate, and the square of the rate for a quiet broker. It then grew by about a fifth a second, so it held the load under what the log could carry for 10 s and more.
`Retry-After` only multiplied those refusals.

## What we chose

A backlog for threads or reads gets the same small window as before. A backlog that is only for the log gets **two seconds of the rate at which work came when the backlog began**, or the old window if that is more.
The earlier rate has little of a surge in it. Two seconds is what a booking took in "disks". It is a constant, since a member sees only the last half of an operation.

Each cell is the p99 of the whole run in seconds, the p99 of its worst spell, and the most callers of one spell that were refused at first.

| | slowdown | quiet | disks | offices | mild |
| --- | --- | --- | --- | --- | --- |
| before | 10.6, 17.6, 61% | 5.2, 7.1, 29% | 14.2, 18.8, 47% | 21.3, 26.1, 73% | 14.8, 19.0, 56% |
| **the first window** | **4.8, 6.4, 22%** | **3.2, 4.0, 8%** | **3.2, 3.8, 5%** | **9.1, 13.3, 40%** | 15.8, 21.1, 55% |
| only a backlog that lasts, as told below | 9.9, 16.9, 55% | 3.4, 5.6, 10% | 2.9, 5.1, 3% | 5.8, 8.4, 22% | |
| both | 4.9, 6.1, 22% | 3.0, 3.6, 3% | 3.2, 3.9, 2% | 4.1, 5.9, 4% | 16.9, 20.8, 53% |

## What it costs in an overload

Where threads are the limit, five times capacity gave the same figures in every spell, with the first window, with both changes, and with neither. So we also overloaded the log alone: thousands on `--machines 100 --mbit-s 80`, offered 70,000 a second for 25 s.
We take their capacity as 13,900, which is what they booked when they were offered 40,000.

| seeds 1 to 6 | goodput: mean, and worst | most simulated bookings under way: mean |
| --- | --- | --- |
| before | 92%, 88% | 1,860 |
| **the first window** | 91%, 89% | 2,000 |
| and a backlog that lasts | 90%, 86% | 2,370 |

The excess under way comes in the first 5 s. On the two seeds that we followed with both changes, it had gone after 15 s.

## Closing only on a backlog that lasts: built, and not taken

Two samples over the target, 0.8 s apart, close a gate, even while the backlog drains. A variant, whose code was not kept, instead adds up the wait's excess over the target while the wait is not falling, and closes at 0.4 s².
That is a wait of a third of a second for 2 s. It passes the same tests, and mends "offices".

It was not taken, since it lets in more of a surge. Besides the last row above, three times capacity for 20 s with callers that come back had a p99 of 7.4 s 15 to 20 s afterwards, against 1.9 s before and 1.1 s with the first window alone.
It needs a way to tell a surge from a slowdown within a second. A gate's rate against its own longer average did not: resends raise the rate in a slowdown too, and a new member has no average.

## What else was tried

| by itself | the whole run's p99 in "slowdown", "disks" and "offices" | why not |
| --- | --- | --- |
| nothing | 10.6, 14.2, 21.3 | |
| a first window of five measured rounds | 7.3, 10.5 | A member's average of rounds lags by several seconds, and was 0.26 s when gates closed |
| no square for a quiet broker | 6.3, 3.7 | It does nothing for a busy broker |
| every first window three times as large | 5.0, 3.8 | It would also loosen the window on threads. We did not try that in a surge |
| the present rate, times a second plus the wait | 5.2, 2.7, 16.0 | Little gain for busy offices |
| the same with two seconds | 5.0, not run, 11.0 | It failed the model of a quick federation's overload: a write was held for 620 ms |
| two seconds of the present rate | 5.5, 3.3, 5.0 | It passed the tests of overload that we ran. But that rate holds the surge: at 40,000 offered to the log alone, 1,490 were under way against 1,100 |
| closing after 1.6 s, and not 0.8 | 5.6, 8.8 | Even when it applied only to a wait for the log that was not falling, three models of overload failed. A write was held for 11 s |
| windows that grow three times as fast | 10.6, 3.6 | The model of 3,000 clients booked 93% and missed its limit on waits |
| long rounds count only if they carry more than quick ones did | 8.1, 8.6, 21.5 | The gates had closed on the log, and not on rounds |
| no signal from rounds at all | 8.1, 8.6 | The same, and [an excess then hides in payloads](admit-once.md#where-the-calls-waited) |

**Our wrong guess** was that slow disks close gates through `rounds`. Here that signal mostly kept a small window from growing.

## `Retry-After` is unchanged

| | the whole run's p99 in "slowdown", "disks" and "mild" | after 20 s at three times capacity: the p99 of new requests 15 to 20 s afterwards, and how many were refused at first |
| --- | --- | --- |
| as it is | 10.6, 14.2, 14.8 | 1.9 s, none |
| callers return at half of the best rate, and not a quarter | 8.5, 10.6, 12.1 | over a minute, 53% |
| no wait is longer than the overload has lasted | 8.6, 11.5, 11.5 | 37 s, 34% |

Either gains about a fifth in a hiccup, and brings back the second overload. A gateway cannot know how much room the others leave, so a better answer needs the members to say when to return. That changes a message.

## What is left

- **A mild overload of 10 s still costs some callers about 20 s.** It is a real excess, so the first window does not help.
- Busy offices whose disks slow down are still refused for about 10 s, and in that run again 30 s later.
- The gate still has its three signals, and has gained one constant. One signal, from socket to certificate, was not built. The trace suggests that it would need the same distinction between threads and the log.
- A busy link at a member that has just joined the pool has no earlier rate, and so gets the old window.
- No simulated case has the slow rounds of a new pool, so the gain at an epoch's edge is inferred from "slowdown" and "quiet".
