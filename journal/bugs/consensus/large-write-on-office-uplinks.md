# One large write held up every booking on office uplinks

**Who found it.** A separate test of the core.

**How it showed.** Four peers had uplinks of 5 Mbit/s, and one broker wrote 720 KiB in one transaction. Seven of eight such writes ended "unknown" after 30 s, and another broker's bookings took up to 16 s.

**The causes, and the fix for each.**

| cause | now |
| --- | --- |
| The leader needed 3.5 s to send the payload, and seats gave up after one. Each later leader took it again | After one such skip, seats allow for a payload's length (`consensus/uploads.rs`) |
| Seats asked for what was still on its way, and the leader queued it again | A peer's link drops a long message while the same bytes are still unsent. That holds for every role |
| A batcher's copy took six rounds to arrive, so it missed each payload, and another was sent | The leader keeps it for its next payload, and the batcher stops at two copies |
| The next leaders sealed the same transaction ahead of time, since they could not yet see it in the slow payload | No one seals ahead while a slow payload is awaited |
| The client sent further copies while its first was on its way | It allows for three uploads |

No rule of agreement and no encoding changed.

**The cost.** A round that carries such a write still takes as long as its upload, and bookings wait for it. The first one after 256 blocks without any costs a skipped round as well.
On real peers the writes took about 6 s, and the slowest booking 3.7 s. In the simulation, whose downlinks are as slow, they took 9 to 17 s, and the slowest booking 9.5 s.
At first [a lying leader could use this in every round of its term](posing-as-a-slow-office.md).
Seats of release 9647447a still give up early, so the fix helps once two-thirds of the seats have it.

**Wrong guesses.** We first had seats forget their patience whenever a large payload came soon after its proposal. But a leader has its own at once, and another may have come during a long round before.
With that, five writes cost 22 skipped rounds, against 7 now. We also gave the time to leaders on trial, and learned from every skip. By reading, liars that withhold their shreds as an epoch begins would then each have held a busy log for seconds.
We did not let every length earn time from the start, since any liar could then hold each of its rounds.

**Tests.** `sim`: `large_writes_are_saved_beside_bookings_among_four_offices` and `large_writes_are_saved_beside_bookings_among_twelve_offices`, in which a write was left undecided before.
`links`: `a_long_message_is_a_repeat_only_until_it_has_been_written`. The simulation's links now drop repeats and have a background lane, as real ones do.
Folds stay in its bulk lane, as before. In one run that had moved them too, `an_overloaded_client_spares_a_quiet_broker` failed by one booking of 3.2 s, against a limit of 3.

With this and the other changes for slow links, a load test beside withholding seats missed its limit. [The cause was in the client](../client/swallowed-copies-waited.md).
