# A plain booking dropped a write, or took a second slot

Found by two separate tests of the promises, one of which recorded clients' requests under faults.

| seen | cause | fix |
| --- | --- | --- |
| A move was `booked`, but the slot that its `also` gave to another load was deleted, and a rival booked it | A fallback named that slot, so its release became a write of the winning choice, which overrides the common writes | No key of `also` is released. A choice that would override `also` is never booked |
| A repeat booked its fallback once a key of `also` had changed | The broker's own slot counted as taken | The answer is `taken`, and names the broker's own slot |
| A repeat under a new request key booked its fallback through a lagging gateway | Only requests with no key needed a fresh read to offer fallbacks | All do |

The first idea for the second bug was to answer `booked`. That would confirm writes that were not made, which is the first bug again.
The second idea also refused another load with the same value. The third took a booking for new only if a key of its `also` had never been written, and a separate test of clients' records showed a second load refused beside free slots.
So a booking is now a repeat only if the block shows that the slot's transaction made the very writes of its `also`. That block is fetched only if each of those keys was last written there or later. After a restore nothing proves it, and [the booking is refused](fallback-after-a-restore.md).
`another_load_with_the_same_value_gets_its_fallback_though_its_other_key_exists` tests this.

The first three tests of `crates/client/tests/federation/endings.rs` cover the first two bugs. The third has no test yet. A test in `lagging.rs` had asserted the second bug, and now asserts that no second slot is taken.

Cost: a keyed booking with fallbacks waits for a proof of freshness, as one with no key does.
