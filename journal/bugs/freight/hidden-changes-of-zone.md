# Two ways to change a facility's time zone unheard

**Found by** a separate check of a record against every promise, on real peers. Both take an owner's modified client.

## In a booking's own block

**How it showed.** Of 146 appointments that went from 12:00 to 06:00, six had no `stranded` and no post. All six were in the plan's block, ahead of it.

**Cause.** A holder looks up the plan that it booked under, and took the last one up to the booking's height. That was the new plan.

**Fix.** It takes the last one before that height.

**Wrong guess.** That positions had to be compared. No holder can have read a plan of its own block, so the order within the block does not matter.

**Test.** `a_silent_change_of_time_zone_strands_the_bookings_of_its_own_block`.

**Cost.** None.

## With a false record of the zone's rules

**How it showed.** The plan named another zone, and kept the old `zone_rules`. A look-up showed 06:00 for 12:00, stranded. No feed or webhook told.

**Cause.** Feeds judge by [the owner's record](time-zone-rules.md) alone, so that a holder's programs agree whatever their own rules. By that record nothing had moved. Look-ups show times by the program's rules, and flag any conflict.

**Fix.** A feed also strands for a conflict that the plan of the booking did not have. That covers a record that is false for only a part of the appointment too.

**Rejected.** To strand for every conflict. Two gateways of one holder with different rules would then correct each other's notes wherever a government had changed its clocks.

**Test.** `a_feed_tells_of_a_plan_whose_record_of_its_zones_rules_is_false`.

**Cost.** Two such gateways can still disagree, for at most eight notes, about an appointment in whose middle an honest owner's new rules begin to differ. A conflict that only the holder's own upgrade brings is still [in look-ups and lists alone](conflict-of-the-holders-upgrade.md).
