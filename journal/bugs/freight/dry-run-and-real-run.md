# A dry run promised more than the real run booked

**Found by** a separate test on real peers, with over 500 rows whose windows compete.

**Cause.** A dry run let short windows choose first across the whole sheet. The real run did so only within each step of 500. Within a step, rows of about one length raced, and the block's lot decided, so smaller sheets differed too.

**Fix.** There is one rule, in `ops/batch/foresight.rs`. A real step first foresees its rows that compete, with those of later steps that choose before them. Each row then asks for just the start and door that it was foreseen to get, and for all that it wants only if those have gone.
A row that was foreseen to be refused goes last, and leaves later steps their doors.

| on four real peers, in steps of 500 | dry run | before | after |
| --- | --- | --- | --- |
| 480 long windows and then 160 short ones | 640 free | 140 taken, in 4.3 s | all as foreseen, in 4.0 s |
| 1,500 rows with one start each | 1,500 free | 1,102 at another door, in 5.4 s | all as foreseen, in 6.3 s |

Each is one run on a busy machine.

**Not chosen.** To count `offset` by the finer order, which release 9647447a does not know, and which changes with the plan. To book competing rows one after another, which takes a block for each.

**A wrong guess.** The two runs were expected to give the same reasons too. A row that has no door and is also over the daily limit may be `taken` in one and `invalid` in the other. Both are true, so the test takes them as one.

**Cost.** A step with competing rows takes a dry run more, and its proof of freshness.

**Tests.** `a_long_window_leaves_its_door_to_a_short_one_of_a_later_step` and `a_batch_gets_the_doors_and_starts_of_its_dry_run_whatever_its_steps`.

## Smaller ones

| seen | fix | test |
| --- | --- | --- |
| A dry run said `free` in a closed log and on a kiosk, for appointments and for `book-csv` | It says `denied` | `a_dry_run_denies_what_a_kiosk_or_a_closed_log_would` |
| Python's `free` dropped the reason that nothing is free | The list has `refusal` | `test_a_trip_takes_none_for_minutes_and_a_search_says_why_nothing_is_free` |

That test also shows that `book_trip` takes `minutes=None`, which [was fixed already](null-minutes.md).
