# A plain booking dropped a write, or took a second slot

Found by two separate tests of the promises, one of which recorded clients' requests under faults.

| seen | cause | fix |
| --- | --- | --- |
| A move was `booked`, but the slot that its `also` gave to another load was deleted, and a rival booked it | A fallback named that slot, so its release became a write of the winning choice, which overrides the common writes | No key of `also` is released. A choice that would override `also` is never booked |
| A repeat booked its fallback once a key of `also` had changed | The broker's own slot counted as taken | The answer is `taken`, and names the broker's own slot |
| A repeat under a new request key booked its fallback through a lagging gateway | Only requests with no key needed a fresh read to offer fallbacks | All do |

The first idea for the second bug was to answer `booked`. That would confirm writes that were not made, which is the first bug again.
The second idea also refused another load with the same value. So a booking counts as new if a key that its `also` sets has never been written.

The first three tests of `crates/client/tests/federation/endings.rs` cover the first two bugs. The third has no test yet. A test in `lagging.rs` had asserted the second bug, and now asserts that no second slot is taken.

Cost: a keyed booking with fallbacks waits for a proof of freshness, as one with no key does.
