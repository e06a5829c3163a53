# After many changes of time zone, the owner's list called a restored visit stranded

**Found by** a separate check of a record against every promise.

**How it showed.** Ten changes ended in the first zone. At one sequence, whose change was `restored`, the holder saw no stranding and the owner's list said that the zone "has changed over 8 times".

**Cause.** [The last `restored` note stands in for dropped clocks](rename-stranded.md), but only a day's view and an edit went by that. Lists, look-ups, feeds and rulings did not.

**Fix.** All go by `Terms::clocks_accepted_since`. A `restored` that came with a mark does not count, since it says nothing of the clocks.

**Test.** `an_owners_list_agrees_with_the_holder_through_many_changes_of_time_zone`.

**Cost.** A holder that cannot read the plan that it booked under takes the owner's `restored` for true, as it takes the plan's own list of clocks.

**Wrong guess.** That the owner had to read the old plan from the log, as the holder does. The note was there.

## With no such note

**How it showed.** With no `restored` among the last eight changes, the owner could not tell, and called the visit stranded for that reason. Ten changes between New York and Panama, which have one clock in January, showed it.

**Cause.** A plan dropped its ninth earlier clocks, whatever rested on them.

| option | verdict |
| --- | --- |
| The owner proves each visitor's clocks from the log, as the holder does | A rival's bookings would decide how many old blocks each list fetches |
| Store the promised offset in the claim | It needs a new protocol version, and an offset is only its holder's word |
| Refuse a ninth change while a visit rests on the oldest clocks | The first choice. But it refuses the very change that puts a stranded visit right, which `an_appointment_is_not_judged_by_the_oldest_clocks_that_a_plan_still_lists` makes |
| **Keep the clocks while a visit rests on them** | Chosen. An edit reads every visit to come anyway, and 0.2.0 reads a longer list as it is |

**Fix.** `EarlierClocks::trim` drops clocks beyond eight only if no visit to come was booked under them. An edit that a flood of pages keeps from reading every visit drops none.
The plan's size is the bound, and an edit that would pass it is refused with the cause.

**Tests.** `an_owner_agrees_with_the_holder_after_many_time_zones_that_moved_nothing`, which was an expected failure, and `a_plan_keeps_old_clocks_only_while_a_visit_rests_on_them_and_refuses_a_change_that_does_not_fit`.

Clocks that 0.2.0 has dropped already are in no plan. A `restored` note still stands in for those, and the holder's move to the same instant ends the doubt.
