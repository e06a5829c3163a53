# An import called a request booked, and a cancellation called an eviction cancelled

**Found by** a separate test of a user's day.

**How it showed.** An import printed `booked` and no message for a hold or a request. Cancelling an evicted appointment said "Cancelled already".

**Cause.** The table dropped the state, and a cancellation did not return one.

**Fix.** The table's message says what the appointment still needs, or why it is stranded. A cancellation names the state that the appointment had ended in.

**Test.** `the_command_line_calls_no_request_or_hold_firm_…`.

**Cost.** None.
