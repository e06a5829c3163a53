# A write that was entered during another was dropped in silence

**Who found it.** A separate test of the console, in Chromium on four real peers.

**How it showed.** With answers delayed by 2 s, two of four pallet bookings were saved. A second tab showed the first tab's "Booked", and never sent its own. The Gate dropped a second mark.

**The cause.** `request` returned at once while a write was on its way. Only the booking form had a queue, and only within its tab.

**The fix.** Only `inTurn` in `request.js` hands out the function that sends, under a Web Lock, which queues the writes of all tabs. A waiting write has a notice, and so does a refusal that the next result would hide.
The same write twice in a row is one write. While a write is unconfirmed a new one is still refused, since it may be for the same load, but a notice now names it.

**Tests.** `test_writes_wait_for_their_turn_in_every_tab_and_none_is_lost_or_doubled`, `test_a_write_that_an_unconfirmed_one_holds_up_is_named`.

**The cost.** A waiting write lives in its tab, so the browser asks before that is closed.
