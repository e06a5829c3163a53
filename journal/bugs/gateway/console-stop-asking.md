# After “Stop asking”, pallets could be booked twice

**Who found it.** A separate test of the console, in Chromium on four real peers. A test of the first fixes found it still there.

**How it showed.** The answer to a booking of pallets was lost. After “Stop asking” the dispatcher entered it again, and the run had both.

**The cause.** The button deleted the write with its request key, which is the only way to learn its result.

**The fix.** The write is set aside in the browser, with a notice in every tab that offers to send it again or to forget it. The same booking, entered again, goes under the first key. Any other booking of that load is refused, and the refusal names the first.

**Tests.** `test_pallets_that_are_no_longer_asked_for_are_not_booked_twice`, `test_a_write_that_is_set_aside_is_forgotten_in_every_tab`.

**The cost.** The browser keeps the load's text until the write is settled or forgotten. Another browser knows nothing of it, and a load may rightly have two bookings on one run.

**What was rejected.** Looking for the load on the run misses a write that has yet to land. Reusing the key for every kind of write would answer a new bar with one that has since been lifted.
