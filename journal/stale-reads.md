# Old state served as the present

**How it showed.** A client or gateway that was cut off, or that asked one stale keeper, said for up to a minute that a confirmed key or appointment did not exist. Asked again for a booking
with a fallback, it booked the fallback too. Given the height of a write, a gateway that was one block behind said that no such write was made. And a gateway that had lost its disk went back in height
if its clock was slow, or a block had been dated ahead, while `status` said `serving`.

**The cause.** Every test of freshness was a date. An old header is as well signed as a new one, and a date is one leader's word, read by one clock.

**The fix** is one rule, in `client/src/fresh.rs`: a receipt of a transaction whose nonce was drawn after the read began. Reads that name no height wait for one, and share it.
`Request::run` applies it to any attempt that would end on reads that the seats do not check, so freight, HTTP, the command line and Python have no rule of their own. The limit on age, `catch_up`,
the guess at how many blocks the log could have made, and freight's two ways of looking again are gone.

- The gateway used to pass its own height as every read's `min_height`, which would now have meant "no proof needed". It adds that only to a height that the caller named.
- A height that the gateway lacks is waited for, 2 s, and is called too high only after a proof. With no proof it is a 503.
- `serving` needs the receipt of the peer's heartbeat, and a tip no lower than any that the gateway has shown. A status waits up to a second for that tip, or it would flicker after each write.
- Freight's routes, histories and receipts take `min_height`. The console names one, so it puts nothing in the log and goes on in a stall.
- In Python an exception of a body that has no request key went straight to the caller. It is a refusal like any other now, so the body runs again on a fresh state.

**Tests.** The modules named `staleness` in `client` and `harborline`, `asking_again_through_a_client_that_has_not_seen_the_booking_takes_no_second_slot`, and
`a_confirmed_appointment_is_not_said_not_to_exist_by_one_who_is_cut_off`. The simulation now holds every read and listing to the highest block that was saved when it began.

**The cost.** A read that names no height waits for a block, or for up to two if another's proof is on its way, and fails in a stall once its patience is over. A client that reads all the time adds an empty transaction to
most blocks. "Taken", and a booking that has a free fallback, cost a block and a second read more, unless they have a request key. A `literal` request, and one that commits its only choice, cost what they did.
[Measured](cost-of-the-fixes.md) through a busy gateway, such a read takes 300 ms where it took 1, and an unkeyed booking with a fallback 500 ms where it took 125.
The simulation's open-loop load books as `bench` does, so it is `literal` now and sends what it did. Before that change it measured the cost of unkeyed bookings with three choices: at 2,000 a second a p99 of 1.2 s, where it had been under 1 s,
and at three times capacity 6,700 a second, where it had been over 9,350. A broker that books in bulk should use request keys.
Outside a large pool a peer's heartbeat waits up to 64 blocks for its turn, and so does `serving`, unless a read comes first.

**Not done.** A proof takes its broker's share of a batcher's queue, so a broker that overloads the log delays its own reads. A client whose only key is a root key takes the strangers' share.
