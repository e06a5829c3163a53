# A limiter that listens to batchers

Simulated figures are of `harborline-sim 1 --load --pool 16 --machines 4`, in spells of 5 s. Each figure is of one run.

## The problem

The client's window followed its bookings' latency. [On 88 machines](../measurements/large-pools.md#overload) latency rises several times over below capacity, so the client refused 0.9% at 3,000 a second, and 10% across an
epoch's end. Latency could not tell a slow federation from a full one. The window now stays open until over a third of the batchers say that they are busy, and is then what they took.

## What that uncovered

Offered 33,000 a second, the old limiter committed about 14,000. The new one at first did far worse, since the old had been hiding these:

| what showed | cause | change |
| --- | --- | --- |
| 3,600 to 14,700 a second, and 30% of one spell given up | A cap of 4 MiB took the whole surge, so no batcher said busy for seconds | The cap starts at 1 MiB ([now 2](../measurements/fixed-cost.md)), and is at most twice what payloads weigh |
| Ten refusals for each commit | What was turned back was sent again on a timer | It is sent again as others end |
| As many resends as commits | Being overtaken by 175 ms counted as being lost | It takes twice the client's patience, and nothing else is resent while batchers are busy |
| One booking went to ten leaders that each had room | A busy leader sealed before it had checked its parts. One payload in three held nearly everything, and the median round looked quick | A leader finishes two jobs first, and a batcher's checks give way to the round's work |
| One broker's flood held others' bookings for 4 to 5 s at the median | Every batcher offered the leader a whole cap of it | Late rounds do not grow for a batcher's heaviest broker, and clients spread by bytes |

The minute now commits 13,645 a second at 5,824 bytes each, against 5,559 at 10,000 a second. That last figure was about 4,900 before clients spread by bytes, which makes the simulation's padded bookings
use more batchers. Beside the flood, the p99 after the first spell is 2.4 to 3.5 s, and up to 4.3 s with seeds 2 and 3.

Also tried, and dropped:

- Cutting only once five batchers in six were busy: 2,950 to 11,500 a second.
- Cutting only at a transaction's second refusal: the p99 was still 4.9 s, 5 s after the overload.
- Widening by an eighth and not a quarter: the p99 beside the flood was 5.4 s.
- Aiming at rounds of 400 ms and not 700: the p99 beside the flood was mostly 2.2 to 3.9 s. By arithmetic it would cost capacity where an empty round is slow.

## Real processes

**Our wrong guess** was that a fixed bound on reading would do. A hundred clients each took it, reads took 50 s, and 16 peers were still committing 200 a second ten seconds after the overload. No batcher sees
that queue. So reading has its own window, which follows how long single answers take, and a client that is holding operations back does not hedge.

With 16 peers, 3,000 brokers and the load all on five cores, and every history checked:

| clients | carried for 10 s | three times that, for a minute, committed | KB a commit | the load's memory | from 5 to 10 s later |
| --- | --- | --- | --- | --- | --- |
| 1 | 8,000/s, p99 0.4 s | 7,309, 6,966 and 7,268 | 4, then 8 to 9 | 466, 317, 295 MB | p99 0.31 s |
| 100 | 5,000/s, p99 2.6 s | 3,884, 3,344 and 3,175 | 6, then 14 to 16 | 939, 924, 903 MB | median 0.74 s, 7% refused |

**The second row misses the aims**, and both miss the aim for bytes as measured. The first ten seconds have no archive and few folds, so they flatter capacity and bytes, and we did not run a whole minute at capacity.
The hundred clients took nearly half of the cores. Nearly all of their plain reads were still served, and they fetched 5 to 9 MB/s of the registry. We would next make plain reads give way while writes are refused.

## What an attack on the rules changed

| attack | change |
| --- | --- |
| A keeper that answers after 1.9 s shuts a client's reading window. A full client did not hedge, so never found that keeper out | One hedge at a time is always allowed |
| In an overload, a batcher that swallows is the only one that never says busy, and was handed everything | Saying busy counts as 48 KB in hand, and a busy client still resends one transaction every 350 ms |
| Any round over 200 ms counted as late, so one broker alone got 32 KB a batcher from a federation that was only spread out | A round is long when it takes half as long again as an empty one |

That last change took the p99 beside the flood to 5.1 s. Leaving the heaviest broker out only when the leader left something gave 5.4 s, and a threshold of twice an empty round 5.0 s.
**The threshold was the wrong thing to tune.** The flood's cost was in checking signatures of transactions that were then turned back. A batcher now says busy before it checks, and the p99 was 2.7 to 3.3 s, or 3.1 to 3.6 once the cap started at 2 MiB.
The queue in front of the window was halved too, to a quarter of what is running, since it was a third of the backlog that an overload left behind.

**A heavy transaction** was turned back once it had missed one payload. Amid a flood of reads, one run of the tests had a write of 640 KB turned back so, with nothing else queued. We take it that busy leaders sealed before they had checked it,
but did not reproduce that. It may now miss three payloads, like a light one, which lets a flooder offer each to one or two more leaders. Having leaders wait for it was not tried, since any batcher could then delay a round.

Not changed: nothing bounds a surge before the batchers object, and one broker's burst then holds up the other brokers of the same client. The client's own tests of overload now run against a model that says busy,
so they say less than they did. In the first overload of real machines [the waits were far longer](../measurements/fixed-cost.md) than that model's.

A client whose every answer takes over half a second, as by satellite, reads for only eight operations at once. So it is refused below capacity: `a_far_client_is_refused_none_of_twenty_reads_a_second` was expected to fail. That test passes now. No fix has been tried.
