# A time zone that was put back after a restore left an appointment stranded

**Found by** a separate review of the [fix for hidden changes of time zone](what-feeds-left-out.md), which caused this bug.

**How it showed.** An owner changed its zone, the federation was restored from an export, and the owner put the zone back. Only the holder still saw the appointment as stranded.

**Cause.** The holder dated an imported claim at height 0, and so took the imported plan for the one that it had booked under.

**Fix.** The log proves no plan for an imported claim.

**Test.** `freight::untold::a_time_zone_that_is_put_back_after_a_restore_strands_nothing`.

**Cost.** For an imported claim, the holder believes what the plan says of its former clocks.
