# A dry run refused a row that the real run booked

**Found by** a separate attempt to break the fixes of batches, in about 1,060 random sheets.

**How it showed.** A load had 08:00. Its row, with other details and a window from 08:00 to 12:00, was `invalid` in the dry run. The real run booked it at 09:00, since an earlier row had taken the last door at 08:00.

**Cause.** The dry run held the row to its load's other doors twice: at the start that it would get alone, and after the earlier rows. The real run has only the second.

**Fix.** The first check is gone. It costs nothing. The test is `a_dry_run_holds_a_row_to_its_loads_other_doors_only_at_the_start_that_it_would_get`.

**Wrong guess.** That earlier rows can only turn a place into a refusal.
