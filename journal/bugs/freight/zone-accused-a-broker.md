# A corrected time zone put an honest booking beyond the daily limit

Found by a separate check of a record against every promise.

**How it showed.** Two bookings were on two days. After a change of zone they were on one, and the board said that the second `breaks` the limit.

**The cause.** A rule binds the claims that were made under it, and the limit counted as the same rule whatever the zone.

**The fix** (`breaches.rs`). A change of zone starts afresh each rule that counts days. The test is `a_corrected_time_zone_puts_no_earlier_booking_beyond_the_limit`.

**The cost.** A true breach of the limit or of the notice loses its sign when the zone changes.
