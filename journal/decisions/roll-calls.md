# Roll calls

## The problem

Keepers were replaced only when their heartbeats lapsed, which takes up to seven epochs. With 12 peers, two keepers a shard and epochs of 1,000 blocks, a shard whose keepers died was down for 832 s under load. An idle log would take over an hour.
Heartbeats cannot be made shorter, since [presence](presence.md) also decides the draw.

## The options

Only the last was built.

| option | why not |
| --- | --- |
| A second, quick heartbeat for keepers | 20,000 peers would send hundreds in every block, and an idle log would have no empty ones |
| Draw keepers sooner for a shard whose folds are late | A shard that cannot be read gets few writes, and a quiet one is cut only once in 512 blocks |
| Members report keepers that they cannot reach | That is a word against a peer, and needs a quorum of members to have tried |
| Replace any one keeper that ignores a call | Liars never restart. They would call whenever an honest keeper did, and collect its places |
| **A call that only the silence of all the keepers answers** | chosen |

The keepers' own heartbeats decide, so a false call costs a heartbeat or two, and changes nothing. The new keepers come from the rule that would have chosen them at the lapse.
If the old ones come back, the new ones go first. `no_run_of_calls_and_outages_wins_anyone_a_place` checks that over generated outages.

A gateway calls only when it has no link to any keeper. A keeper that is merely slow is no reason to start 20 copies of its shard in an overload.

A separate reading found three faults in the first version. A move that evened the load put out a stand-in in place of the keeper that it was made for, and so never ended while one keeper stayed silent.
Every keeper answered every call, so a tenth of the brokers could have doubled the log's heartbeats. And a gateway behind a bad firewall spent its broker's calls as they were earned. It now rests ever longer, which has no test.

## What was measured

Twelve real peers in the test profile, on seven shared cores, with 32 shards, two keepers each, epochs of 1,000 blocks and 128 rows. Both keepers of one shard died, the log was otherwise idle, and one gateway kept reading every key. Each row is one run.

| the keepers were | every key was read again after |
| --- | --- |
| killed | 55 s |
| frozen, so that their links hung | 60 s |
| killed, after the three fixes above | 54 s |

Nearly all of that is the gateway's probe of 10 s and the call's 48 blocks, at an idle log's pace. The log had under 100 blocks, so the refill took no time.

## What is left

- **The refill still follows the log, and not the shard.** A stand-in takes the snapshot and then rebuilds every block since, because only the dead knew which blocks wrote the shard. A stress test took 12 s for 776 blocks, and 66 s for 4,732 with 693,000 bookings.
  Snapshots are renewed once in as many epochs as there are shards. An index of each shard's blocks in the manifest would help a quiet log, and only more snapshots would help a busy one. Neither was built.
- No one calls a shard that no gateway wants, and the Rust and Python clients by themselves call none.
- One liar among dead keepers can answer every call. That shard waits for the lapse or for [a draw](rotation.md), as before.
