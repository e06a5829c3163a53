# A sync's answer, exit code and counters said what was not so

**Found by** separate tests of the clients and of a working week.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| One TypeScript call gave `failed` for 256 rows that its first try had saved | A sync accepts a library's own request key, and ignored it | Under that key a row's passing trouble is `unknown`. The first fix said so of an overtaken row too, which the library then repeated over the later call | `a_row_that_meets_trouble_is_unknown_…`, `a_librarys_sheet_is_not_told_to_repeat_…` |
| A replayed `taken` said "The stop has no door" while it had one | The gateway and Python made that refusal themselves, and did not mark it | Both mark it | `test_a_replayed_loss_of_a_door_says_that_it_is_old`, `test_a_stop_is_kept_in_step` |
| A sync that had saved an adoption exited with 1, "nothing was saved" | Only `booked` and `done` counted | An adoption counts | `test_an_adoption_is_saved_with_the_rows_spelling` |
| Unchanged and cancelled rows counted as `booked`, so 50 failures among 5,000 rows set off no alert | Every good row was counted alike | What needs no change is not counted, and a cancellation is `done`. The alert for slow bookings watches stops too | `test_only_what_writes_is_counted_as_a_write`, `test_slow_stops_fire_the_alert_for_slow_bookings` |
| A plain import called a row `already`, though its private column had changed and was not saved | Private fields take no part in finding a row's twin | Such a row is `invalid`, as one with a changed shared column is | `test_an_import_does_not_call_a_changed_private_field_booked` |
| Under leases, a gateway that was cut off repeated `booked` for a door that had been evicted and given to a rival | The repeat read no later than its marker | It proves freshness, as a booking's repeat does | the test of leases in `freight/trips.rs` |
| In an overload, a sync whose rows stayed refused had no `Retry-After` | Rows are looked at in tasks of their own, where the wait was noted for no one | Each task hands it back | `the_caller_of_a_job_that_is_refused_is_told_when_to_come_back` |

**Cost.** `writes_total` rises more slowly under a sync.
