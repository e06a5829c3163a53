# A closed log said that a confirmed booking had lapsed

**Found by** a separate test of the operator's tools, on real peers.

**How it showed.** A hold was open when the log was closed, and was confirmed in the restored federation. The old peers ran on, as the guide allows. The receiver of both logs' webhooks got `booked`, `confirmed`, and last a validly signed `lapsed`. Look-ups, lists, histories and calendars at the old log said the same, and a confirmation there was told to "book a new one".

**Cause.** A lapse has no row: readers replay a page at the date of the header that they read. A closed log goes on making blocks, so its dates go on.

**Fix** (`freight/src/ops/closing.rs`). For holds, a closed log's clock stops at the closing block. Every view of doors comes from one survey, so that is the one place. The closed log then shows the hold as it shows all else, as it was at the closing.
A write that rests on such a hold is answered "this log is closed". A receipt of it is refused, since a verifier replays at the header's date.

**Test.** `a_hold_that_is_open_at_the_closing_never_lapses_in_the_closed_log`.

**Cost.** Headers do not say that a log is closed. So a gateway that meets a lapse which is later than its last look at the registry reads the registry once, and a booking on that page waits for that. Pages with no new lapse cost nothing.
A hold that truly lapses between the closing and the founding is posted by neither log, so the guide says to list the appointments after adding the new webhooks. A gateway of release 9647447a still shows the lapse in look-ups.

**Rejected.** To stop webhooks at the closing, which leaves every other view wrong. To stop the dates of blocks, which is a rule of the log, and which freshness rests on.

**Wrong guess.** That only readers had to change. Seats still go by the block's date, so they would deny a confirmation as lapsed, and a booking's guard on the page's next lapse would never hold.
