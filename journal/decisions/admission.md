# Servers say what they admit

Simulated figures are of `harborline-sim 1 --load --pool 16 --machines 4 --seconds 5 --literal`, offered 7,333 a second and then 33,000. "Thousands" adds `--outsiders 84 --clients 100`, which stand for 5,000 clients.
Each figure is of one run, unless seeds are named.

## The problem

A client [inferred overload](limiter.md) from late answers and from a third of the batchers saying busy. [Thousands of clients](repeats-in-an-overload.md) each found that out too late, and committed under 4% of capacity.
A far client took its distance for a queue, and was refused by an idle federation. The client had three latency estimators, two windows and 22 timers.

The roofline is the rate that the federation carries with level waits: 9,000 a second for thousands, whose waits grow without end at 10,000. To refuse a read costs a server nearly as much as to answer it, so the excess has to stop in the clients.

## The design

| part | where | what it does |
| --- | --- | --- |
| `Gate` | `protocol/gate`, in each member and keeper | Turns each link's wait into an allowance: unlimited, or a window that paces or sheds |
| `Grant`, `combine` | `client/flow/grant.rs` | Adds up the allowances of the servers that could each take an operation |
| `Controller` | `client/flow/controller.rs` | Keeps operations within that window. There is one for writes, and one for each shard's first reads |
| `RetryBudget`, `Estimator` | `client/flow` | Pays for hedges and resends; says when an answer is overdue |

**A window, and not a fraction or a rate.** These two were rejected by reasoning, and not built. A fraction of the offered load is wrong as soon as the load changes, so it goes on refusing after an overload, and it refuses a quiet broker as often as a busy one.
A rate must be right within a tenth, from about ten samples a second. A window clocks itself, and need only be right within a factor of two. Its fraction is the chance of one more operation, since a server can have more clients than room.

**The wait** is the time from the socket to the role, plus what the mempool expects for that sender. In a fair queue that is the oldest item's age, scaled by how much the sender has queued against the heaviest. So a flood's wait is its own.
A proxy cannot see its batcher's queue, and goes by how many blocks its last transactions took.

**Pacing comes before shedding,** since a backlog alone does not tell an overload from a burst or a stall. A stall of 3 s at four-fifths of capacity takes 12 s to drain, and nothing may be refused meanwhile.

**Liars.** A window of nothing takes away only its server's part. A minority of a client's proxies limits nothing, and no request is shed while a working proxy sets no limit. A proxy that sets none and swallows
counts only for what it has lately completed.

**A stall** is the one thing that a client judges, since servers that are down say nothing. It goes by its own overdue transactions and the certified height.

## What each step gained

Goodput in the overload's three spells, with thousands of clients:

| | goodput | |
| --- | --- | --- |
| before | 80 to 370 on average | |
| allowances whose windows grew eightfold in 3 s of calm | 2,710, 10,470, 8,850 | With eight clients the limit was lifted every 7 s, and up to 1,345 simulated bookings were under way |
| growth by steps, and each overload **announced** to all links | 490, 0, 110 | With eight clients, 490 to 710 were under way |
| also pacing while a block is overdue (2c81b26a) | 640, 5,520, 6,490 | A member on a quiet machine had seen no wait in the stall, and so had kept its clients from holding back |
| the same with no announcement | 3,840, 12,840, 8,150 | Seeds 2 and 3 were alike |
| a target wait of 0.1 s and not 0.2, and shedding after 0.8 s and not 1.2 | 4,370, 12,120, 8,000 | With eight clients, 234 were under way after the first spell, and not 703. We chose 0.125 s, for real machines' noise |

**Our wrong guess** was that telling every link at once would shorten the surge. With that burst of messages, rounds were skipped in each seed that we ran. Allowances now go only with answers, and a client that one proxy limits asks its others.

Other faults of the first draft, each found by a test:

| what showed | change |
| --- | --- |
| A flood halved the goodput for 5 s, and 7.6% of the others' bookings were shed | Beside a broker that brings two-thirds of the work, the others are only paced |
| A window settled just under the target wait, so it paced for ever, and writes were held for 7 s | A wait near the target counts as a backlog, and not as calm |
| Windows were cut while a stall's backlog drained, which then outlasted its excuse | Such a backlog cuts no window |
| A far client spent its retry budget on keepers that were only far, and took 2.4 s to pass a dead one | A hedge against a peer that is no slower than usual needs a full budget |

The gateway's sharing among tokens stays as it is. It counts connections and bytes that are held, and has no queue to serve or evict from.

A minute at 27,000 a second from thousands committed 8,600 and 9,100 a second in two late drafts. Five seconds later the p99 was 0.5 s.

## A quiet broker in an overload

`an_overloaded_client_spares_a_quiet_broker` holds that broker's slowest booking to 3 s, and long had little margin. A usual one took 1.8 s. The slowest were left by two leaders in a row, which had sealed with over 1 MiB unchecked.

| seeds 1 to 3 | the slowest, in ms | |
| --- | --- | --- |
| before | 3,004, 2,567, 2,958 | |
| **a quiet lane may overdraw the client's window, and a leader checks brokers in turn** | 2,969, 2,677, 2,703 | Within the noise. Kept, since each removes a wait behind busy brokers |
| also preferring the proxies that were last quick | 2,674, 2,410, 2,525 | Dropped, since it overrides their allowances |
| or rounds that aim 200 ms shorter | 2,430, 2,539, 3,114 | |
| or four last jobs before a seal, and not two | 2,500, 2,629, 3,018 | |
| or no seal ahead of the round while anything is unchecked | 2,286, 2,338, 2,583 | The best. By reading, a steady stream of parts would then delay every seal, so it needs timing on real peers first |

On 6e63b51f the test failed. A trace of every seal showed the same cause, in a cycle of three rounds. Two leaders sealed ahead of their rounds after their two last jobs, each with about 0.8 to 1.7 MiB unchecked,
and the third took a full payload of 2.4 MiB. So much of the load was sent to three leaders in turn.

| no seal ahead of the round while this much is unchecked | the slowest, in ms, on seeds 1 to 3 | mean of the medians | mean goodput |
| --- | --- | --- | --- |
| no such rule | 3,232, 2,754, 3,194 | 1,720 | 12,570 |
| anything | 2,103, 1,924, 2,179 | 1,400 | 12,430 |
| over 256 KiB | 2,037, 2,228, 2,154 | 1,520 | 12,610 |
| 256 KiB, and the leader also waits 100 ms into its own round | 2,173, 2,200, 2,108 | 1,460 | 12,860 |
| 256 KiB, and the cap aims at rounds 200 ms shorter | 2,145, 2,204, 2,123 | 1,490 | 12,410 |
| 256 KiB, and gates steer rounds to 1.67 times a light one | 1,818, 1,862, 2,146 | 1,350 | 12,310 |
| **over an eighth of the cap, and over 256 KiB** | 2,328, 2,151, 2,413 | 1,490 | 12,790 |

We chose the last, which gave 2,123 and 2,118 ms on seeds 4 and 5. The job under way counts as unchecked, and jobs grow with the rate. So by reading, a fixed bound would delay the seals of a fast leader that keeps up.
A leader still seals in its own round whatever is unchecked, so lying batchers can cost it only its head start. None of this was timed on real peers.

## A silent keeper beside keepers that lack a height

The retry budget broke `a_silent_keeper_does_not_use_up_the_patience_of_a_read_at_a_height_that_the_others_forgot`. Asking again of keepers that had said "not held" drained the budget, and their slight blame ranked them level with the silent keeper.
The rewound read then went to the silent one, with no hedge left. Those repeats are now free, and a peer that stays silent while another answers twice is blamed.

## Real peers

These are single runs of an earlier draft's debug build, on a machine with a load of over 100. **None shows that the aims are met.**

| run | result |
| --- | --- |
| `scripts/gateways`, 109 gateways offering 360 a second | 340 booked a second on 5.0 cores, and 4 refusals. That was no overload |
| the same, offering 1,200 for 30 s | 227 a second on 3.9 cores. Refusals took 49 ms at the median, and 6.6 s at the p99. Waits were 51 s afterwards, while the driver was still repeating every refused call |
| `outside/keys/cases/refused_after_overload.py`, on six shared cores | It failed: refusals never ended. The last operations of every second ended at about 78 s, so we suspect that the load itself [ran late](repeats-in-an-overload.md#what-is-left) |

## What is left

- The first second or so of a surge is let in, since no work has waited yet. Those bookings take up to 10 s.
- A request that is still waiting after 0.9 s while the servers only pace is admitted. If it finds no room in 7 s, or 14 s in a short queue, it is refused after all. With 7 s for all, that befell 160 to 410 of the 3,300 in the first spell from thousands, and hardly any later.
- By reading, leaders that have rounds skipped again and again, or a flood, keep an overload from being shed. Its excess is then refused only once a client's queue is 7 s long.
- A keeper's allowance does not reach a client whose reads a member forwards. The member's own bounds then apply.
- A far client's window is no larger than a near one's, so it gets less in an overload.
- Beside a flood, others' p99 once reached 5,064 ms. We suspected the gate, but [the leaders' shares](../bugs/mempool/a-flood-doubled-the-load.md) were the cause.

## What was tried against it

A revocation that three full queues had turned back then waited for an allowance, like any booking. Actions on the registry no longer do.
By reading, a request is refused only before anything is signed, and peers' heartbeats and readiness pass no controller. The ported tests of the old limiter keep their workloads and limits.
