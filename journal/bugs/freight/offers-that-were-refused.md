# `free` and a dry run offered what was then refused

**Found by** three separate tests, and a reading of the documents.

**How it showed.** A broker at its `limit_per_day` was offered every door. A barred one was too, and its dry run said `free`.

**Cause.** Only a booking counted the day, and only seats checked bars.

**Fix.** `free` and a booking share `full_days`. `free` and a dry run read the bar from the registry.

**Test.** `offers::nothing_is_free_to_a_broker_at_its_limit_…` and `offers::neither_a_dry_run_nor_a_search_…`.

**Cost.** One query for each owner, and another after the registry has changed.

The first fix left `free` empty with no reason, so the console told a barred broker that nothing was free. Two of the console's tests showed that. The answer now has a `refusal`.
