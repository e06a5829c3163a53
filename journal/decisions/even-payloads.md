# Sealing payloads at an even pace

## The problem

Among 20,000 peers, [deciding ahead](deciding-ahead.md) held at 8,000 appointments a second. At 12,000, with machines 60% busy, under a third of the blocks were foreseen and the p99 was 1.75 s.
Payloads that should have had 2,400 transactions had from 155 to 7,045.

A payload holds what arrived between two seals, and a seal's time followed the present round's. So a long round put off a seal, and that payload was large.
Coding, spreading, checking and deciding it then made its own round long. Those steps take roughly 85 µs a transaction in series, so at 12,000 a second each delay brings about another as long.
Uneven rounds also spoil forecasts, which puts deciding back on the path.

## Roofline

The steps of different payloads can overlap. With even payloads that are sealed early enough, only *hop + apply + decide* must fit into a round.

## The choice

**A payload stays open an eighth longer than the quickest of the last nine rounds, at most**, counted from its first part. It may be sealed three rounds ahead, and not two.
What arrives in a long round then waits in several payloads of the usual size, which seats check meanwhile. The eighth drains them. The rule limits time and not weight, so a burst still goes into one payload.

[The rule now holds only for heavy payloads](instalments.md#light-payloads-are-not-sealed-early). Two guards go with it:

- One lying batcher could send every leader a part early, and have all payloads sealed three rounds ahead. So a payload also stays open for a round, less a hop, after batchers with over a third of their stake have sent parts. With fewer senders the rule does nothing.
- A fold's carrier aimed at the leader that should seal next, and would always miss leaders that seal early. After a late round or a miss, it aims four rounds ahead, or at the closing block if that is nearer.

## Measurements

These are the simulation's virtual times. Commit c0225623 has the uneven machines and every option below, each behind an environment variable. Prices were 22 µs for deciding, 6 for applying and 15 for checking.
Each machine's jobs took one to two times that, and each job up to 80% more at random (`DE=22 AP=6 CK=8 UN=100 JI=80`).
A run is `--load --literal --scale 90 --seconds 5`, with one spell at 8,000 a second and three at the rate. Waits are p50/p99 in ms, in the last spell.

| pool, rate, seed | payloads before | round | waits | payloads after | round | waits |
| --- | --- | --- | --- | --- | --- | --- |
| 400, 12,000, 1 | 4,523 ± 2,113 | 376 | 1,408/2,356 | 2,527 ± 1,088 | 201 | 701/962 |
| 24, 15,500, 1 | 4,376 ± 1,988 | 302 | 1,179/1,784 | 3,050 ± 763 | 201 | 716/966 |
| 24, 15,500, 2 | 5,110 ± 2,457 | 360 | 1,724/never | 3,120 ± 1,040 | 209 | 720/1,022 |
| 24, 15,500, 4 | 4,417 ± 2,049 | 306 | 1,490/2,308 | 3,061 ± 913 | 205 | 731/1,106 |
| 24, 15,500, 5 | 3,825 ± 1,714 | 256 | 1,186/1,701 | 3,049 ± 786 | 202 | 639/887 |

The pool of 400 had crews of two on 100 machines of 8 cores, and foresaw 69% of its blocks, against 6%. The 24 had 4 cores each.
Waits were the same to the millisecond at 1,000, 4,000 and 8,000 a second among the 24, and for a second of 1,000 or 5,000 on four idle peers.

**Overload gains nothing.** Offered 21,000, the 24 booked about 15,200 a second, against 14,800. At 14,000, from 8 to 12 s after 4 s of that, two seeds had a p99 of 1,285 and 1,726 ms, against 1,642 and 1,209.
The old rule had turned more bookings away by then.

## Options

The mean round in ms among the 24 at 16,500 a second, which is just over what they carry, on two seeds. Runs this near the limit are chaotic, so under 40 ms means little.

| option | rounds | |
| --- | --- | --- |
| before | 380, 403 | |
| a guess is decided at the highest urgency | 387, 403 | no gain |
| a payload stays open for 60% of a round at least | 384, 383 | no gain |
| seal earlier, by 60% of the time for spreading | 292, 358 | the loop remains |
| always guess, and keep a forecast that is a whole round old | 364, 379 | the loop remains |
| cap a payload at a quarter over the mean weight | 273, 282 | a rising load waits: p99 over 3.2 s |
| limit the open time by the median round, two rounds ahead | 386, 278 | |
| the same, three rounds ahead | 359, 284 | the median grows with the swings |
| by the quickest round, three ahead | 307, 271 | |
| **the same with both guards** | 322, 275 | chosen |
| by the quickest round, four ahead, and always guess | 290, 242 | more waits behind a skipped round |
| by the quickest round, three ahead, and keep a forecast that is a whole round old | 229, 234 | see below |

The last was the fastest. It was turned down because terms are judged by dates: a leader could dawdle by more than a review's threshold, and have the delay show in an honest successor's span.
A forecast that allows for an overdue round gained nothing at 15,500: 202, 226, 205 and 202 ms on the four seeds. Counting a whole round from the third of the batchers gave 208, 265 and 238 ms on the first three.

## What it costs

- A lying leader that seals early makes about eight successors seal early too, since each gives back an eighth of a round. So two or more among nine could keep all three rounds ahead, which adds about half a second to each booking. That was not measured.
- In a lasting overload, one more payload is sealed and waiting, and a fold's certificate takes about two rounds longer.

## What was tried against it

**Folds stopped in short epochs.** A carrier aimed four rounds ahead even past the closing block, and a certificate ends with its epoch. It now aims no further than that block.
These are one shard's folds in 100 busy blocks, among four simulated peers with a fold period of 4. The first column has only the carrier's old rule put back.

| latency, epoch | aimed at the next seal | four rounds ahead | no further than the closing block |
| --- | --- | --- | --- |
| 40 ms, 4 blocks | 24 | 17 | 24 |
| 200 ms, 4 | 22 | 6 | 23 |
| 400 ms, 4 | 22 | 0 | 24 |
| 400 ms, 8 | 13 | 7 | 12 |
| 200 ms, 1,000 | 17 | 14 | 14 |
| 400 ms, 1,000 | 22 | 10 | 10 |

The last two rows are a cost that remains: on a slow network, a shard that must fold back to back does so as little as half as often.

These held by reading:

- Parts go four rounds ahead and shreds three, within the six that members take. A member that has deferred certificates checks them before it judges any other message.
- Which VRF outputs stay hidden before the draw follows from heights, and not from how early a payload is sealed.
- Nothing is sealed past the closing block, and the next epoch's first payload begins no sooner than it did.
- A skipped round can cost a transaction four of its eight misses, where it cost three. It is turned back, as busy, only if it is still queued after the eighth.
- A leader that holds a copy in its payload and never proposes keeps that transaction out of one more successor's payload, and loses its term.
