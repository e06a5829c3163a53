# A row was booked or cancelled though one of its cells said otherwise

**Found by** a separate test of ordinary inputs, a trial of the guides as a new user would follow them, and a test of what the journal admitted.

| the row | what happened | cause | fix |
| --- | --- | --- | --- |
| its stop is `#N/A` | the load got a second door | only the load was checked, against English errors | both are checked, and an error is known by its shape |
| from `2:00` to `3:00 PM` | 13 hours were booked | an end had its own check, and not that of closures and windows | it uses `check_ends` |
| `Disposition` is Cancelled, or `Zona horaria` names other clocks | it was booked | a column with an unknown heading was not read | a cell that speaks for itself counts under any heading |
| `Status` is Cancelled, and `Cancelled` is No | it cancelled | only a status could contradict | so can that column. `Deleted` cannot, since a load can be cancelled and not deleted |
| `Status` is Rescheduled | it was refused, and the advice to ignore the column booked cancelled loads | every doubt had that advice | more live statuses are known, and this refusal warns against it |
| its load's column is named `private` | the owner read it | `private` was applied only to columns that are no field | each row is refused |
| all dates are up to the 12th, under the wrong `date_order` | days and months were swapped | no one date contradicts the order | three dates or more on one day of different months put the rows in doubt |

Three ordinary forms were also refused, and are now read: a heading with a line break in `--share`, a time on `12/30/1899`, and a title of `Printed`, a time and `Page 1`.

The new refusals are of rows, and are given once the log has been read, so a request key of 0.3.0 keeps its first answers.

**What no rule can tell.** With one or two dates, the stated order is the only evidence. Nor does `Puerta` = 3 say that it is a door.

**Cost.** A true series on one day of each month needs its dates written as `2027-01-12`. An unrelated column whose cell is just `Void` needs `ignore`.

**Tests.** In `tests/test_workbooks.py`: `test_a_stop_that_a_spreadsheet_has_destroyed_changes_nothing`, `test_an_order_that_scatters_a_weeks_dates_over_months_is_doubted` and the last five.
