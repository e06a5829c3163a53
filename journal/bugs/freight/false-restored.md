# A feed called an appointment restored that was never stranded

**Found by** a separate test of the [fixes to feeds](what-feeds-left-out.md), which caused it.

**How it showed.** After 256 edits of a plan, each new feed told `restored` of every older appointment there. So did a plan whose block was lost.

**Cause.** A plan that was not read counted as one that had stranded everything.

**Fix.** `Recall` goes through all former plans, for at most 4 s in each poll, and tells only what a plan that it has read shows. It tries the others again each minute. It also holds former plans to the clocks that the booking was made by: the end of a silent change of time zone was never told.

**Test.** `untold::former_plans` in the client's tests.

**Cost.** A new feed reads one block for every edit since its oldest appointment.

**Rejected.** Ignoring plans beyond the 256th would let an owner hide the end of a stranding.

## While a plan is lost

A reading of that fix found two more cases. A holder's feed kept silent about a stranding that only a lost plan had made. An owner's feed that lacked the plan at its cursor called all 1,200 appointments of a crowded page `restored`, of which 40 had been stranded.

**Fix.** Both name `the former plans of facility NAME` in `unread`, try again each minute, and tell the true changes once they can. An owner's feed keeps its cursor back meanwhile, since a new one looks only at the plans after its cursor.
The notice ends by itself when the days in question have passed.

**Tests.** `a_feed_says_so_while_it_cannot_read_a_former_plan`, and `an_owners_feed_that_lacks_a_former_plan_says_so_and_calls_restored_only_what_was_stranded`.

**Cost.** If the archive takes over 4 s, an owner hears of an unnoted end of a stranding a minute later.

**A wrong guess.** That one notice would do for an owner's feed. A webhook's receiver sees no notice, so a passing fault would have cost it true changes.
