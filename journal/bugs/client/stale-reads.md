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
most blocks. "Taken" costs a block and a second read more, and a booking with a fallback a block more, unless they have a request key. A `literal` request, and one that commits its only choice, cost what they did.
[Under load](bookings-behind-proofs.md) a booking with a fallback misses some aims for its wait. A broker that books in bulk should use request keys.
[Measured](../../measurements/cost-of-the-fixes.md) through a busy gateway, such a read takes 300 ms where it took 1, and an unkeyed booking with a fallback 500 ms where it took 125.
Outside a large pool a peer's heartbeat waits up to 64 blocks for its turn, and so does `serving`, unless a read comes first.

**Tests that were changed.** Each was checked apart from the change.

- `a_read_needs_one_honest_keeper_and_with_none_is_an_error` had been lengthened from 40 blocks to 120, which made its counts easier to reach. It was not wrong, and passes at 40 again.
  Its plan on seeds 2 to 6 has one or two failed reads, at either length. Each is a client with a patience of 2 s that reads before the log's first block, and so can prove nothing fresh. No keeper has a part in that.
- Two tests expected "stale" or "unknown" of a height to come from a client that could reach the log, which can now prove that height too new. What they guard is the client that cannot, so they now cut it off.
- One test asserted that a flipped slot of the header file lowers the height, which was [the bug](flipped-header.md). It now asserts the reported height, which is higher than its old floor.

**Tried against it**, by reading every caller of a read in the library, freight, the gateway, the command line, Python and the console. These broke it, and are fixed:

- Freight said that its namespaces were not declared on one member's old registry, and `book-csv --dry-run` said "denied" on one. Both are proved fresh now, unless a height is named. Feeds and webhooks name one, or
  a federation without freight would get a proof at each retry. `freight_is_not_said_to_lack_its_namespaces_on_an_old_registry_unless_a_height_is_named` shows the first. `a_dry_run_denies_no_row_on_the_word_of_a_peer_that_is_cut_off` shows the second.
- The console asked for a receipt without a height, so it could not save one in a stall: `test_a_receipt_is_asked_for_at_a_height_so_that_it_needs_no_new_block`.
- Only `get` had `--min-height`, and Python's freight had no way to name a height, so neither could read in a stall. Every command that reads has the flag now, and freight has `at_least`, as in Rust:
  `in_a_stall_every_command_answers_a_read_that_names_a_height` and `test_a_read_that_names_a_height_goes_on_in_a_stall`.

These held: a fallback that is the only free choice, since the seats check the taken ones; a stale refusal in freight that is followed by a success or by a failed proof; a receipt's `height` beside its `min_height`;
a proof whose window closes; and feeds, watches and the console's polling, which all name a height.
