# A proof of freshness hides the age of its broker's queue

**How it showed.** In a reading of [the room that is kept for proofs](../client/bookings-behind-proofs.md). A broker whose oldest transaction has missed three payloads should be told "busy", and was not.

**The cause.** `Batcher::check_room` takes the front of the queue for its oldest, and a new proof goes to the front. A heartbeat does too, but seldom. The limit on the queue's weight still holds.
We did not measure whether this is why an overload now takes longer to clear.

**The fix.** What goes to the front takes the age of what it goes ahead of, so the front is still the oldest. `an_old_queue_refuses_its_broker_though_a_proof_of_freshness_has_gone_ahead_of_it` shows it.

**The cost.** One look-up for each proof or heartbeat. A proof that is sent again keeps that age, so its broker may be told "busy" for one payload more.
