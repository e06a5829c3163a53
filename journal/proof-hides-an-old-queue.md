# A proof of freshness hides the age of its broker's queue

**How it showed.** In a reading of [the room that is kept for proofs](bookings-behind-proofs.md). A broker whose oldest transaction has missed three payloads should be told "busy", and was not.

**The cause.** `Batcher::check_room` takes the front of the queue for its oldest, and a new proof goes to the front. A heartbeat does too, but seldom. The limit on the queue's weight still holds.
We did not measure whether this is why an overload now takes longer to clear.

**Not fixed.** The age should be that of the first transaction that did not jump the queue. `an_old_queue_refuses_its_broker_though_a_proof_of_freshness_has_gone_ahead_of_it` is expected to fail.
