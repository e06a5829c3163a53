# Python raised `NotSaved` for a saved booking

Found by a separate check of a record against every promise.

**How it showed.** `at_least(height, fresh=True).book(..., warn=True)` raised `Unavailable` for 13 of 175 saved bookings, when the log stalled just after each.

**The cause.** The search for warnings proved freshness again, after the write.

**The fix.** That search uses the handle that the booking opened, and cannot fail. The test is `test_the_search_for_warnings_after_a_booking_cannot_fail_for_want_of_a_proof`.

**The cost.** None.
