# A repeated resize showed a later size

**How it showed.** A run was resized to 10 under a request key, and then to 20 by a colleague. The repeat said "Saved", with 20 pallets and its own version.

**The cause.** The answer was a read of the run, made after the write.

**The fix.** The result has the run's bookings, without their loads, and the answer shows the run at the height of the change. So a repeat gives the very answer that the first call did.

**The test.** `a_repeated_resize_shows_the_run_as_that_request_left_it`.

**The cost.** A resize also depends on the positions that it adds, and its marker grows by about 40 bytes for each booking. A row takes about 300 of those. With more, the answer is the present run
if its size has not been changed since, and otherwise says that the edit is saved and that its bookings could not be listed.

The outside check now holds all of a repeat's answer to the first, where it left out the size and the bookings.

**What was tried against it.** On real peers, the resize was repeated after its rival's booking had been given back, after the run had shrunk, after it had grown to the same size again, and after `rekey`.
Each answer was the first, byte for byte. A run with too many bookings for a marker was only read: its version names the height of the change, so a size that has changed and come back is not taken for the same.
