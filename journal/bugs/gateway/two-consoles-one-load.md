# Two consoles booked one load twice

**Found by** a separate test of the console in Chromium. Two dispatchers booked one load at the same moment, and were told only afterwards. Pallets that were entered again in another browser, after an answer was lost, were booked twice with no word.
Reading found the same in trips, in edits of a load, and in two versions of a sheet that are booked at once.

**Cause.** The page looked for the load's other doors before it sent the write, and never looked for pallets. Its request key is random, so the gateway looked for no twin. A sheet's row did look, but conflicted only with the very same row.

**Fix.** A request whose key starts with `harborline-first:` is refused, within its transaction, if its load has a door at that facility and time or pallets on that run. The console sends such a key, and shows the refusal as a question.
It sends a plain key only once its dispatcher has accepted a twin. To accept any other doubt keeps the check.

That transaction reads fresh pages, and reads and writes a *lock*: an empty row that is named by a keyed hash of the load, the resource and the page. So does each row of a batch. The code is in `ops/booking/first.rs`.

| on four real peers | before | with a guard on the page | with the lock |
| --- | --- | --- | --- |
| five loads, each sent eight times at once | 40 booked | 5 | 5 |
| eight loads at once, the slowest | 0.4 s | 1.8 s | 0.6 s |
| three bookings beside 24 callers of that broker who book and cancel there, the slowest | not run | 9.6 s | 0.6 s |

**Not chosen.** A field in the body. A browser sends an unconfirmed write again to whichever release then serves it, and 9647447a would refuse the field with "nothing changed", though the write may be saved.

**A wrong guess.** The first fix guarded the page against all of the broker's rows. That nearly starved a booking, and rows of a sheet could not use it. Only a first attempt keeps that guard, so that it also gives way to a program's booking, which takes no lock.

**Tests.** Four in `tests/test_console_colleagues.py`, whose names have `asked_about` or `asks_about`. In the client's tests, `of_first_bookings_of_one_load_that_race_through_two_gateways_one_is_saved`, `two_versions_of_a_sheet_that_race_give_no_load_two_doors` and `a_first_booking_is_not_starved_by_its_brokers_other_loads`.
A test that expected the notice after the second booking now expects the question before it.

**Cost.** A row more for each page of such a booking's window. Rivals can see that two such bookings in one page share a load, though not which. The console's bookings use no lease.
A sheet's rows that have one load on one day go ten to a transaction, in turn, as under a daily limit. 500 such rows took 21 s, where 500 of different loads take about 2 s, so send thousands in steps. A program's single booking is as it was.

**Limits.** A gateway of 9647447a makes no such check and takes no lock. Another facility's door is still only a warning, since two sites may use one number.
