# Bookings that were stuck behind proofs of freshness

**How it showed.** Once [reads were proved fresh](stale-reads.md), six of the simulation's load tests failed. In an overload with batchers that swallow, 2,300 bookings a second were made, where 9,350 are due.
One broker's flood failed up to 1.8% of the others' bookings. The load was at first changed to literal bookings, which need no proof, and that hid both.

**The causes.** A booking with a fallback read, found that it needed a proof, and read again. So the keepers had twice the work, and the second reads all came at once, outside the limiter's window for reading. And a proof
waited in its broker's queue at a batcher, or was turned back with the rest, while every booking of that client waited for the proof. A root key's proof had only the strangers' share.

**The fix.** Such a booking gets its proof first, before it enters the limiter, and reads once. A batcher keeps room for one proof from each enrolled key and root key, at the front of their broker's queue.
The first change alone brought the goodput back, and the flood still failed up to 3.6%. With both it fails none. That the simulation shares a client among brokers was a wrong guess: no honest broker shares one with the flood.

**Tests.** `a_booking_with_a_fallback_reads_once_and_after_its_proof`, `every_enrolled_key_and_root_key_has_room_for_one_proof_of_freshness_ahead_of_its_brokers_queue` and
`a_keys_room_for_a_proof_of_freshness_holds_one_at_a_time`. The simulation's load is again what it was, and `--literal` gives the other.

**The cost.** The wait for the proof has a patience of its own, as a read's has, so such a booking can take twice its patience. It waits for a proof even if only one of its choices turns out to be free. Two programs that share a key
share its room, and the second's proof then takes the broker's share as before.

**Not fixed until [proofs were shared](../../decisions/shared-freshness.md).** The booking waits for the rest of a proof that is on its way, for its own proof, and for its own block. That is two and a half trips through the log, where the limits were set for one.
Six tests keep their load, limits and seed, as expected failures of the p99. Each has one beside it that holds literal bookings to the same limit.

| load | goodput, or failures | the p99 | its limit |
| --- | --- | --- | --- |
| 2,000 a second | none failed | 1.2 s | 1 s |
| after a skipped round | none failed | 1.6 s, from 2.5 s | 1 s |
| three times capacity | 11,800 a second, from 6,700 | 3.4 s, 5 s after | 1 s |
| the same, with batchers that swallow | 12,300 a second, from 2,300 | 5% refused, 5 s after | 5 s |
| beside a flood | none failed, from 1.8% | 6.4 s | 5 s |
| 66 seats withhold all | none failed | 2.1 s and 6.3 s | 5 s |

The last passed on its seed before this fix, and fails on it since. We did not try other seeds, so we do not know whether that is luck.

**Just after a start.** The two tests named `as_an_epoch_begins_bookings_…` have the same cause now. Their first cause was a timeout that had learned from a round which waited for its seats to start, and such a round is no longer timed.
They take 4.7 and 6.2 s, where literal bookings take 4.2 and 4.1 s, and those have tests of their own. [Other seeds do worse](../consensus/a-run-of-lying-leaders.md).

**Why the window's [marks of deletions](../consensus/fallback-though-free.md) do not make the proof needless.** They show that a better choice is booked, but not by whom. It may hold this very booking, made through another client, and only a fresh read shows that.
To send the best choice alone at first would be as safe, and its receipt would be the proof. But the loser of a race would then need a second transaction, which offers are there to spare it.
