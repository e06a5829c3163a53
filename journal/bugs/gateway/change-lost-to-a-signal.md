# Python's watch lost a change to a signal

**How it showed.** A program caught Ctrl-C, or an alarm's exception, around `next` of a watch or of the feed of appointments, and went on. It never heard of a booking.
The feed's `place` had passed that booking too, so a program that stored its place on the way out missed it in every later run.

**The cause.** A call looks for signals every 100 ms while it waits. A signal that came after the last look was handled as the call returned to Python, when the Rust half had let go of the changes and
the Python half did not have them yet.

**The fix.** The Python half owns the place, and sets it after its last call, where the interpreter runs no handler. It shows that place with each call, and the Rust half gives the same changes again until it sees theirs.

**A wrong guess** was to look for signals once more before returning. A handler can still raise while the changes are turned into Python's objects.

**The test.** `test_a_signal_that_comes_with_a_change_does_not_lose_it`, for a watch, a feed, and a feed that is begun again from its stored place.

**The cost.** One batch is kept until the next call. A feed's place now moves only when `next` returns or times out, so a program that waits with no timeout has more to catch up on after a restart.

**What was tried against it.** The test sends a signal every 2 ms. A handler that itself reads, in the middle of 75 bookings, met no lock. An exception raised at each call inside `next` in turn, from a place and from a bare height, lost and repeated nothing, and nor did an outage's error. A handler that raises in the caller's own code, once `next` has returned, is the caller's to deal with.
