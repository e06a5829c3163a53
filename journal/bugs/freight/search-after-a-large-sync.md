# A search just after a large sync hung, and the gateway spun

**Found by** a separate test at the limits of load.

**How it showed.** After a sync of 2,000 stops a search took a minute, and after one of 10,000 it had no answer in ten minutes. The index's own task used a core meanwhile.

**Cause.** A keeper holds an answer that has no change, unless it is asked from 18 blocks back, so `Seen::follow` asked from there. An answer ends after 1 MiB of rows. If that was before the height which the index had reached, the loop took the keeper to be lagging, and asked the same again, with no deadline.

**Fix.** After a full answer, the loop asks from where the index is. It ends after 10 s in any case: a search then does without the index, and the index's task goes on from where it got to.

**Cost.** A search that follows a full answer may wait up to 4 s for a keeper that has no later change to tell.

**Test.** `a_search_just_after_megabytes_of_changes_is_answered_by_the_index`.
