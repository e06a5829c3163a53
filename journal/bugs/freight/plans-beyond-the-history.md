# After 10,000 saves, a holder took the wrong plan for the one that it booked under

**Found by** reading.

**How it showed.** An owner's modified client changed the time zone without admitting it, and saved that plan in 10,000 blocks. A new feed of the holder's was silent.

**Cause.** A key's history lists its last 10,000 heights. The holder took the oldest of those for the plan of its booking, though that was saved later, and so found the clocks unchanged.

**Fix.** A plan that was saved after a booking proves nothing of it. The holder then does as it does when a plan's block is lost: its feeds and webhooks name `the former plans of facility NAME` as unread. Version 1's frozen plan no longer stands in for the forgotten ones either.

**Test.** `a_feed_names_former_plans_as_unread_once_a_bookings_plan_has_left_the_history`. It makes all of those saves, and takes minutes.

**Cost.** An honest facility that is saved so often gets the same notice, until the older bookings there have passed.

**Rejected.** To strand such a booking, which would strand every older booking at an honest facility too.

## Look-ups and lists

**How it showed.** They had the appointment by the new clocks, with nothing to say that it might be stranded. A reading of the journal found that the same held whenever the plan's block took over 4 s.

**Fix.** The gateway cannot know, so it says that: such an appointment has a `doubt`, which the command line and the console show too. The forgotten heights are kept only as a hash, and keepers prove no history as of an old height, so to find the plan would take a search of the archive's blocks. That was not tried.

**Tests.** The one above, and `only_one_view_waits_for_the_lost_block_of_a_former_plan_which_counts_once_it_is_back`.
