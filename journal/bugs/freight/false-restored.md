# A feed called an appointment restored that was never stranded

**Found by** a separate test of the [fixes to feeds](what-feeds-left-out.md), which caused it.

**How it showed.** After 256 edits of a plan, each new feed told `restored` of every older appointment there. So did a plan whose block was lost.

**Cause.** A plan that was not read counted as one that had stranded everything.

**Fix.** `Recall` goes through all former plans, for at most 4 s in each poll, and tells only what a plan that it has read shows. It tries the others again each minute. It also holds former plans to the clocks that the booking was made by: the end of a silent change of time zone was never told.

**Test.** `untold::former_plans` in the client's tests.

**Cost.** A new feed reads one block for every edit since its oldest appointment.

**Rejected.** Ignoring plans beyond the 256th would let an owner hide the end of a stranding.

**Left.** If the only plan that stranded an appointment is lost for good, a new feed does not tell that the unsaved stranding has ended. An owner's feed that cannot read the plan at its cursor still tells how each appointment on a crowded page stands, as `stranded` or `restored`.
