# A mark left a stranding in the feed, and taking one back could invent one

**Found by** a separate check of a record against every promise.

**How it showed.** An owner closed a door, and marked the truck that came anyway. Its list said that the visit was not stranded, and its feed and webhook said that it was.
And a mark that was taken back while a colleague reopened the door wrote a `stranded` that no plan bore out.

**Cause.** A ruling wrote a notice when a mark went, and none when one came. It also judged by the plan without depending on it.

**Fix.** A ruling that sets or lifts a mark writes whichever notice is due, and depends on the plan. A revision that marks a visit and ends its stranding is told as the mark.

**Tests.** `a_mark_ends_a_stranding_in_the_same_revision` and `taking_a_mark_back_tells_of_no_closure_that_has_ended_meanwhile`.

**Cost.** Such a ruling is tried again if the plan is saved meanwhile.

**Wrong guesses.** A separate attempt to break the fix found two. A gateway of release 9647447a told of the notice and never of the mark, so a mark has its notice only from protocol version 3: `before_version_3_a_mark_comes_with_no_notice`.
And a visit that was marked after its time got none: `a_mark_ends_a_stranding_though_the_visits_time_is_over`. An earlier idea was to hide the notice of a marked visit in the views. A later stranding, as when the owner leaves, would then have seemed told already.
