# A trip was not sent if it was booked just after a stop was removed

**Who found it.** A run of the console's tests on a busy machine.

**How it showed.** “Book the trip” sent nothing, and a moment later the form looked complete.

**The cause.** Adding or removing a stop, or changing the run's day, starts every stop's reading again. That emptied each list of times until its answer came, so the form was invalid meanwhile.

**The fix.** A list of times is emptied only when its own search changes.

**Tests.** `test_a_trip_can_be_booked_at_once_after_a_stop_is_removed`, in which those answers never come.

**The cost.** A tab that comes back into sight shows its old times until they are read. One that has been taken is refused.
