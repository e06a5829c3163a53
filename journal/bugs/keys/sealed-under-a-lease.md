# By default, a load could be sealed to a stolen key or an expelled owner

**Who found it.** A separate reading of the documents against those of release 882db9df, which had proved freshness for every booking.

**How it showed.** A machine was frozen with its clocks while `rekey` ran, and then heard only of old blocks. It sent a load that the thief of the old key could open. A gateway that merely lagged could seal a load to an expelled owner.

**The cause.** [A lease](../../decisions/one-trip.md) let a gateway trust its last proof for a minute, by its own clocks. Paused machines and liars are both in the fault model, so that could not be the default.

**No rule keeps one trip.** A gateway that wakes from such a freeze sees exactly what it would see had no time passed. Only an answer from someone honest, to a question that is asked after the request, can tell the two apart.

| option | why not |
| --- | --- |
| End a lease at any gap in headers | Liars feed old headers at the usual pace |
| Seal only once under each lease | That one load still leaks |
| Ask 67 seats for their tips, and not the log | 67 links and signatures for each gateway, where a nonce costs one hash |
| Seal under a random key, and hand that over in a second transaction | A confirmed booking could lose its load |

**The fix.** A freight request that uses a sealing key proves freshness first. A lease is used only if the row `seal-fresh` of each broker concerned says `false`. Release 9647447a takes any value there as a demand for proofs, and this release takes no value as one. So wherever the two misread each other, they are safe.
A program remembers its own broker's choice, so that it proves before it reads. A dry run's rows share one proof, since they are decided in turn.

**Tests.** `by_default_a_machine_that_was_frozen_through_a_rekey_sends_nothing_under_the_old_key` and `every_booking_proves_freshness_unless_both_brokers_allow_leases`. The tests of leases now allow them first.

**The cost.** A second trip through the log for each booking, and for each other freight request with a request key. [The measurements](../../measurements/fixes-after-protocol-2.md) have the figures. In a stall, a repeat is `unknown` at once, where a lease answered it for a minute more.

**Wrong guesses.** A separate test of the fix found two. The guard against a racing twin was sent only by an attempt that was not fresh, which was taken to mean the first. So two keyless bookings of one load got two doors.
It is now sent until an attempt has lost: `two_keyless_bookings_of_one_load_that_race_and_differ_only_in_a_window_get_one_door`. And a dry run's rows each proved again beside their shared proof, so 1,000 rows never answered.
