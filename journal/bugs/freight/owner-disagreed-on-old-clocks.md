# After many changes of time zone, the owner's list called a restored visit stranded

**Found by** a separate check of a record against every promise.

**How it showed.** Ten changes ended in the first zone. At one sequence, whose change was `restored`, the holder saw no stranding and the owner's list said that the zone "has changed over 8 times".

**Cause.** [The last `restored` note stands in for dropped clocks](rename-stranded.md), but only a day's view and an edit went by that. Lists, look-ups, feeds and rulings did not.

**Fix.** All go by `Terms::clocks_accepted_since`. A `restored` that came with a mark does not count, since it says nothing of the clocks.

**Test.** `an_owners_list_agrees_with_the_holder_through_many_changes_of_time_zone`.

**Cost.** A holder that cannot read the plan that it booked under takes the owner's `restored` for true, as it takes the plan's own list of clocks.

**Wrong guess.** That the owner had to read the old plan from the log, as the holder does. The note was there.

## What is left

With no such note among the last eight changes, the owner cannot tell, and calls the visit stranded for that reason. That lasts if none of those changes moved the visit, or until the holder notes that it is restored.
`an_owner_agrees_with_the_holder_after_many_time_zones_that_moved_nothing` is expected to fail.
The owner could prove each visitor's clocks from the log, in its edits too. That was not built: a rival's bookings would decide how many old blocks each list fetches, so it needs a bound of its own.
