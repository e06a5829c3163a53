# A new slot length stranded valid appointments

**Found by** a separate test of freight.

**How it showed.** Going from slots of 20 minutes to 30 stranded 17:20 to 18:00 at a dock that closes at 18:00.

**Cause.** Opening hours were checked in the new plan's cells, from the appointment's start and so past its end.

**Fix.** An appointment that is not in whole cells is checked in steps of five minutes.

**Test.** `offers::a_new_slot_length_strands_nothing_within_opening_hours`.

**Cost.** Release 9647447a [still calls it stranded](releases-corrected-each-other.md).
