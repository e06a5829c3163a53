# A repeat called evicted pallets cancelled

**Found by** reading.

**How it showed.** A run's owner evicted all of a booking's pallets. A repeat of the booking said that it "has since been cancelled", as if its own firm had given them back.

**Cause.** A repeat gave no reason for a booking that had no pallets left, and the gateway took that for a cancellation.

**Fix.** The repeat looks at who ended the claim, in the holder's copies if the page has been swept, as feeds do. If that was the owner, `current_space` has `stranded`, and the message says that the owner took the pallets back.

**Test.** `a_repeat_tells_evicted_pallets_from_those_that_were_given_back`.

**Cost.** One more read for a repeat on a run where its broker has been evicted.

**Rejected.** To go by whether the page has an eviction of that broker. Pallets that were given back before it would be called evicted.
