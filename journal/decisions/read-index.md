# A read index proves a read fresh, in place of a block

## The problem

Under default settings a booking first proves that it has read the present sealing keys, and then waits for its own block. The proof was [a nonce in a header](shared-freshness.md), so a booking took two trips through the log.
On four peers with a busy log, a fresh read took 99 to 116 ms and a booking 309 to 324. Among 20,000 peers [the proof took two and a half rounds](../measurements/where-the-time-goes.md#the-stages-at-each-rate), which was two-fifths of a typical booking.

## The options

| option | what it gives | why not |
| --- | --- | --- |
| [A lease](one-trip.md) | no trip at all | It rests on a clock, and [a load was sealed to a revoked key under one](../bugs/keys/sealed-under-a-lease.md). It stays an option |
| Shorter rounds | both trips shrink | Not tried. Every round has [a fixed cost](../measurements/fixed-cost.md) on every member |
| **A read index** | one round trip from a leader to its seats | chosen |

The index is Raft's ReadIndex, for seats that change in every round. [The design](../../docs/design/freshness.md) has its rules. The proposal carries the same roots, so an index that fails leaves the old proof, at the old speed.

Three rules were narrowed while it was built:

- **An idle leader proposes at once, and asks for no index.** Its block is as quick.
- **An epoch's first round has none.** Its parent belongs to another pool, and that is one round in hundreds.
- **A leader asks only from when the round before is due, until its own is due.** An earlier root is in the earlier proposal, and a leader that is behind should spend its time on catching up.

## What it gains and costs

The race was of release builds of 0.2.0 and of aea41b23, in turns, three times each, on a 32-core AMD EPYC VM that ran nothing else. Every history passed `check`.
That commit also has this release's fixes, so the race does not give the index's cost by itself. It lacks the three changes under [what was tried against it](#what-was-tried-against-it).

| workload | figure | 0.2.0 | with the index |
| --- | --- | --- | --- |
| a fresh read of a busy log, 4 peers | p50, ms | 116, 105, 99 | **7, 8, 7** |
| 20 appointments a second, 4 peers | p50, ms | 322, 324, 309 | **160, 161, 152** |
| | p99, ms | 432, 446, 420 | **272, 270, 295** |
| | all peers' CPU for each, ms | 15.4, 13.7, 15.1 | 18.3, 18.7, 17.9 |
| 10,000 a second, 4 peers on 12 cores | booked a second | 9,009, 9,034, 9,207 | 9,188, 9,352, 9,209 |
| | p50, ms | 446, 426, 416 | **293, 293, 307** |
| | p99, ms | 860, 766, 602 | **453, 432, 590** |
| | CPU for each, µs | 878, 865, 801 | 888, 843, 919 |
| 100 a second, 600 peers in four sites, with liars | p50, ms | 734, 705, 775 | 684, 637, 685 |
| | p99, ms | 1,093, 1,019, 1,111 | 967, 972, 1,035 |
| | cores | 19.0, 17.9, 18.9 | 21.1, 21.3, 22.0 |
| 600 a second, the same, with every core busy | p50, ms | 2,744, 2,562, 2,920 | **worse:** 3,011, 2,912, 3,331 |
| | p99, ms | 4,293, 3,781, 4,184 | **worse:** 4,919, 14,023, 5,978 |

**The aim among 600 peers was a p50 of 590 ms and a p99 of 850, and it was missed.** The proof still took 201 to 230 ms there. Seats' signatures cost 15% more cores, and where all peers share full cores that lengthens the queues.

A second race, by the same method, was of fe182c7a. That has the three changes below, [the first window](first-window.md) and [the archive's schedule](archiving-by-schedule.md). Every history passed `check`.

| workload | figure | 0.2.0 | fe182c7a |
| --- | --- | --- | --- |
| 20 a second, 4 peers | p50, ms | 320, 330, 334 | **150, 152, 161** |
| | p99, ms | 449, 434, 451 | **309, 332, 389** |
| 10,000 a second, 4 peers on 12 cores | booked a second | 7,830, 9,223, 8,114 | 9,242, 9,230, 9,380 |
| | p50, ms | 635, 424, 461 | **330, 354, 311** |
| | p99, ms | 2,392, 700, 1,073 | **565, 610, 594** |
| | CPU for each, µs | 930, 860, 892 | **worse:** 967, 973, 923 |
| 100 a second, 600 peers | p50, ms | 749, 726, 735 | 645, 688, 702 |
| | p99, ms | 1,119, 1,074, 1,055 | 960, 1,037, 1,071 |
| | cores | 18.8, 19.1, 18.1 | **worse:** 21.0, 21.2, 21.9 |
| 600 a second, 600 peers | p50, ms | 2,635, 2,764, 2,622 | **worse:** 2,581, 2,947, 3,679 |
| | p99, ms | 4,143, 4,025, 3,693 | **worse:** 3,746, 4,615, 5,883 |

So the miss among 600 peers stood. [A later entry](a-shorter-path.md) traces it, and changes when a leader asks.

## What was tried against it

A reviewer who had not written it read the code, modelled it and ran it under faults. None of that found a stale read.

- A model of the rules, with forks, lost disks, old images and recoveries, passed 20,000 seeds. Each of its 15 conditions failed some seed when it was removed.
- Real peers answered 63,082 reads under 128 faults, and 4,787 across a switch from 0.2.0. None was stale. Of 2,247 bookings across 64 sealing keys, none was sealed to a key older than one that a gateway had shown.

It found three costs. Two are fixed, and the third is narrowed:

1. **One fast clock turned the index off, and it stayed off.** A client refused a header that was dated over 2 s from the index, either way. One block that is dated ahead drags every later one with it, and a busy log never gives that lead back.
   With one clock 5 s fast, a read's p50 went from 19 ms to 156, and was 175 ms 17 s after the clock was put right. Only an old header is a danger, so the check now has one side. We guessed that lying leaders' dates thus explained the miss among 600 peers, and the second race showed that they do not.
2. **A lying leader could make a batcher do pairings without limit,** by sending false indexes of a round whose block was saved. Those are now dropped. This was found by reading, and has no test.
3. **Up to four searches for false signatures ran at once,** just before the leader's own proposal. A leader now asks for no index while it counts one, but several may be out already if signatures take over 50 ms. This too was found by reading, and has no test.

## Tests that changed

A proof used to be above every earlier write, and now may be at the last one. Tests that asserted "above" could no longer tell a client that waits for its own proof from one that does not, so they ask that in another way:

| test | now |
| --- | --- |
| the simulation's reads | A read that is not above the last saved block needs an honest seat's signature for the next round, sent after the read began |
| `a_proof_that_was_held_back_serves_no_caller_who_came_after_its_nonce` | Each caller must have waited out its own held proof |
| `a_minutes_sleep_ends_any_proof_even_one_made_within_the_request` | Each nonce is held back while another client writes, and the booking must have read at or above that write |
| `proofs_are_fresh_and_prompt_while_the_log_switches_versions` | "Above" is kept before version 4 |
| two of Python's tests, and one of staleness | "At or above", which is the promise. A read in a stall must still fail |

**A wrong step.** The new lie, `LateIndex`, was first added to the list from which the simulation draws. That changed the story of every seed with a liar, and lifetime 27 then met [a known issue](../testing/route-never-signed.md). The lie now takes no draw: it goes with `Replay` in random seeds, and lifetimes do not tell it.

## What is left

- The simulation's liars cannot bring a false index to a client, so only unit tests and tampered answers try the client's checks.
- Pools of over 64 were tried only on an overloaded machine, and recoveries only in the model.
- A hold of 3 s could still read as `held` 0.05 s after it lapsed.
- The index has not run on many machines.
