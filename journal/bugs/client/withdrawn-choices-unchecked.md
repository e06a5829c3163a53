# A lagging gateway answered a plain booking otherwise

**Found by** a separate test that sends the same requests through a current gateway and a lagging one. The second said that a move was `skipped`, or named a worse choice as the repeat, where the first found the broker's own newer booking.

**Cause.** Such an answer is certified with all that it has read. But keys that were seen to be free were named only in their choices, and those had been withdrawn.

**Fix.** A withdrawn choice's keys are named as read, so the old read conflicts and is made again.

**Test.** `a_client_that_lags_finds_a_moves_slot_booked_as_a_current_one_does`.

**Cost.** Such an answer takes another attempt if one of those keys is written meanwhile.
