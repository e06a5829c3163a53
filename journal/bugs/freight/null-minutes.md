# A row's null refused a whole batch

**Found by** a separate test of plain use. Python sends `None` as null, and a row's `minutes` took only a number or nothing.

**Fix.** Null counts as left out in each optional field of an appointment and of a batch. `offset`, `dry_run` and `appointments` had the same fault. It costs nothing.

**Test.** `null_counts_as_missing_in_a_batch`.
