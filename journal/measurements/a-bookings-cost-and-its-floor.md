# A booking's cost, and its floor

## The problem

Four peers and their load on 12 cores should book 15,000 a second at a p99 of 0.6 s, and [had 0.82 to 0.84 s](the-waitlist-and-kept-dates-raced.md#against-020) at 709 µs a booking.
[At full size](the-peak-at-full-size.md#the-next-bottlenecks-in-order), deciding queued for cores on machines that were half idle, and sealing was slow.

**The first aim is still missed, and a booking's CPU did not measurably fall.** Beside its parent on the same cores, a payload is notarized about 15 ms sooner after its seal. Nothing here ran at full size.

## Where the time goes

This is `perf` with call graphs on one peer of 2952626e, in `scripts/appointments 15000 --peers 4 --cores 0-11`, on an AMD EPYC with AVX-512 IFMA. It has 29,144 samples. All peers took 714 µs a booking, and the driver 79, so the cores were 95% busy.

| threads | µs a booking | the largest parts, µs |
| --- | --- | --- |
| the gateway's | 365 | HTTP's layers and JSON 57; asking for and checking proofs 60; replaying the page 36; the rules 16; sealing and signing 18 |
| links and HTTP's sockets | 99 | HTTP 49; links, with decoding, 29 |
| keepers and their folds | 96 | proving the page 31, and the record's absence 17; folds 29 |
| four seats, with batchers and leaders | 141 | deciding 51; checking payloads 15; the node's thread 38; waiting helpers' spins 7 |

By the function that was running, the allocator has 14%, the kernel 13%, copying 5%, Tokio 4%, BLAKE3 4% and comparing bytes 3%. No function of Harborline's own has 2%.

## Roofline

The floors are arithmetic, from that profile. **The hardware excuses neither miss.**

| for each booking | budget, µs | measured | floor | what the floor has |
| --- | --- | --- | --- | --- |
| a busy gateway, with its HTTP | 350 | 414 | about 70 | a read and a write of a socket 25; hashing, sealing and signing 20; the rest of checking two proofs 25 |
| a seat, with four signers and blocks of 3,000 | 14 | 16 | 8 to 9 | [as before](a-members-cost-for-each-appointment.md#roofline) |
| all peers, for 12 cores to be a fifth idle | 590 | 714 | about 200 | those, four times for the seats, and keepers as they are |

The gap looks like cache misses, though this VM has no counters to show it. A gateway has about 1,800 bookings under way, each with a chain of about a dozen boxed futures. Each is woken five or six times, on any of three threads, and each wake walks the whole chain.
The functions that only pass a poll down that chain have about 7% of all samples, and the allocator's largest two are those that follow a free list. So the budget needs fewer allocations and wakes for each booking throughout. One way is to run a whole batch of bookings as one task. That was not built.

## What was changed

The machine had other work, and runs in turn differed by far more than these changes do: the parent took 714 to 821 µs. So two federations ran **at the same time on the same cores**, with one seed. Every history passed its check.

| change | by itself |
| --- | --- |
| **A job's own thread works on its parts.** Each of a dozen steps of deciding went to a helper and came back, so it waited twice for a core. Now helpers take only what the job's thread has not reached | Seal to notarized fell from 107 to 93 ms, in one run at 13,000 a second each on 24 cores. The other side was the same build, switched to hand each step to a helper. CPU was 761 and 764 µs |
| A page's folder is parsed once, and not for each row | Parsing rows fell from 0.45 to 0.18% of samples. At 15,000 a second it had been 2% |
| Labels of up to 22 bytes lie in place | Making and decoding labels fell from 0.32 to 0.16%. Longer names gain nothing |
| Batchers and leaders hash ids in lanes | Ids fell from 0.50 to 0.35% |
| Rows are ordered by name on every core, and the search for key material shares the pass for marks | Not timed alone. By a profile of `budgets 8000 1024 3 32`, the first was 4% of deciding and serial, and the second 2% |
| A leader writes short forms on every core, to the same bytes | Not timed alone. That step was about 2.5 µs a booking, on one core |
| A leader keeps the weight of its instalments. It summed that over every broker, after each message | Not timed: it needs thousands of brokers. By arithmetic it was 10 µs a message among 3,000 |
| A cache's older half is freed outside its lock | Not timed. By the profile, that held a gateway's pages for about 13 ms a second |

The shares are of two profiles at 2,200 a second each on six cores, with about 27,000 samples each.

| all together, against 2952626e | before | after |
| --- | --- | --- |
| 13,000 a second each, on 24 cores: seal to notarized, ms | 91 | 74 |
| proposal to decided, ms | 40 | 27 |
| p50; p99, ms | 623; 1,114 | 532; **1,376** |
| CPU a booking, µs | 782 | **801** |
| 2,200 a second each, on six cores that were overloaded: seal to notarized, ms | 113 | **118** |
| CPU a booking, µs | 1,348 | 1,294 |

Bold results are worse. Blocks of the second run were too small to be split.

`budgets 8000 1024 3 32 THREADS 1` also ran side by side, in the tests' build, once each. Figures are µs by the clock for each booking, before and after.

| | deciding | decoding and deciding | a leader's encoding |
| --- | --- | --- | --- |
| one thread, on two cores for both | 15.7; 14.3 | 19.3; 17.9 | 2.43; 2.35 |
| four threads, on six cores for both, beside tests | 9.1; 7.0 | 11.4; 9.2 | 2.48; 1.63 |
| four threads, on four cores for both | 14.5; 13.9 | 17.6; 17.1 | 2.27; **2.58** |

**One change came after all of these runs, and was not timed.** A review by reading found that a job waited for tasks that queued behind a helper's other work, though it had done their parts itself. A job now hands parts only to helpers that are free.

## What gained nothing

These ran in turn at 15,000 a second, among runs of 729 to 821 µs without them. So only a gain of over a tenth could have shown.

- **Keeping each request on one thread**, by three runtimes of one thread each: 803 µs. We guessed that memory freed by another thread was the largest waste. It would also let one long replay hold up a third of all requests.
- **A lower priority for the gateway's and keepers' threads**, by 4: 770 and 834 µs. Seal to notarized was 96 and 86 ms, against 108 and 93 nearby, but the p99 was 2.8 and 4.0 s. It may suit machines that have idle cores, which these had not.

## A leader's second job, on few cores

Four peers and their load had four cores, at 4,500 a second, which is about their limit. A temporary switch turned the second job off. **No harm shows**, though two of the four runs were spoiled by other work on those cores.

| | p50; p99, ms | CPU a booking, µs | sealed; notarized, ms |
| --- | --- | --- | --- |
| two jobs | 631; 1,335, and spoiled: 3,473; 15,401 | 839, and 1,193 | 100; 60, and 129; 68 |
| one job | 618; 1,114, and spoiled: 2,425; 4,489 | 834, and no figure | 108; 62, and 104; 85 |

We did not count how often the second job began.

## The driver has a limit too

The driver holds at most nine-tenths of an eighth of its limit on open files for each gateway, which was 2,250 calls here. At 15,000 a second that is full once waits average 0.6 s, and sooner for a busier broker.
In one run the gateways' own p50 was 511 ms and the driver's 1,036. We did not test whether a higher limit closes that gap.
