# A keyed sheet that two releases read differently

Found by a separate test of [the fixes for misread input](misread-input.md), with a gateway of release 9647447a beside a new one.

| seen | cause | fix |
| --- | --- | --- |
| A sheet with `Door #`, sent again under its key through 9647447a, was booked twice | Its rows' markers were named by the new reading | They are named by the former reading wherever that makes a request. The row is still booked as it was meant |
| Of steps through the new, the old and the new gateway, the third was "a different request" | The digest was taken after rows that had ended were given their former reading | It follows from the text alone, and prefers the former reading |
| Steps left a row out if another had `60.0` minutes | The former reading took that cell, and a dated time beside a `day`, so the frozen order differed | It refuses both, as 9647447a did |

To rename the markers was not enough. A row that had ended kept its former reading, so the later weeks of a series would have been misread. Now only a row that the new reading refuses keeps it.

Tests: `a_keyed_row_is_found_by_its_misreading_and_is_booked_as_it_was_meant`, `a_batch_is_the_same_request_after_a_step_that_misread_it` and `the_former_reading_refuses_what_release_9647447a_did`.

Cost: under one key, a sheet with `Door #` and the same with `Door` are different requests, as they were in 9647447a.

## With no shared key

Release 9647447a did not know the appointment that a new gateway had booked for such a row, and booked the row again as it read it. That was first taken for a fault that only its own code could mend.
But it also knows a row's appointment by its id, whatever that carries. So the id now follows from the former reading, as the marker does.

On real peers, 9647447a had booked door 1 beside the new gateway's door 2, and now says `already`. The test is `a_row_has_the_id_by_which_release_9647447a_finds_it`.

Cost: such an id does not show which request made it, so another row of that load whose window spans the appointment may be refused.
