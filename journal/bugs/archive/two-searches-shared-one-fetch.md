# A search for a stripe was joined to one for its first block

**How it showed.** A separate check read the archive's schedule, and then restarted a voter on a slow line while an epoch was being archived. The peer logged that the epoch's maker had coded it wrongly.

**Cause.** Fetches were known by their bundle and first item. The schedule brought fetches of single blocks, so two callers could share a fetch of the wrong length.
By reading, that could also panic a reader of blocks, or have an archivist store one block of a stripe and report the whole.

**Fix.** A fetch is known by its whole range, and `recode` refuses pieces of another count.

**Test.** `a_search_for_a_stripe_is_not_joined_to_one_for_its_first_block`.
