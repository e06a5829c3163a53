# A repeat took its fallback after a restore

**Found by** a separate test of the operator's tools. A plain booking was sent again after a restore. A key of its `also` had changed, and the load got a second slot.

**Cause.** Only the booking's block tells a repeat from another load with the same value, and an import has no blocks. The client took that for "another load".

**Fix.** It refuses, says that it cannot tell, and says to leave the broker's own slot out of the choices if this is another booking. `taken` would have been false, since a choice is free.

**Test.** `a_plain_booking_that_may_be_a_repeat_from_before_a_restore_takes_no_fallback`.

**Cost.** Another load with the same value, an `also` and an imported slot of its broker's among its choices must be sent again without that slot.
