# Stops, search and visits, by each client

[Stops](../decisions/stops.md), [search](../decisions/search-index.md) and [visits in motion](../decisions/an-owners-move.md) were built by HTTP first. This is a trial of them on running peers by the command line, Python, TypeScript and the console.

## What was missing

| found | what was done |
| --- | --- |
| TypeScript's `GET` of a CSV file or a receipt was typed as the file, and parsed as JSON unless the caller gave `parseAs` | `GET` chooses by the route, and a test holds that choice to the OpenAPI document. Choosing by `Content-Type` would need a second parser beside the library's |
| A TypeScript program had to follow `next` itself | `pages`, beside `follow`. It gives pages and not appointments, since a copy needs the first page's `height` |
| Python's revisions had no time, and `due_at` was text | both are datetimes |
| No generated history had a restore, and none had both stops and searches | `tests/test_dock_histories.py` |
| No test had a receipt's stated time, a plan's directions in Python or the console, or a workbook in a browser | each has one, and each worked |

The new histories found no disagreement among views. Their first run hung, since it sent a repeat until its answer was known. After a restore, the repeat of a plan's edit can stay `unknown`, if no imported row bears it out. That answer is true, so the test accepts it for keys from before a restore, and still requires that nothing changes.

## Variants of a sheet

Two sheets, one with the standard headings and one a TMS's export with a saved mapping, were each saved as CSV and as .xlsx. A script wrote those again in 269 ways, as people and spreadsheets do. Each went through a dry run of an import and of a sync.

None crashed, and **one kind was misread.** A day-first sheet under a mapping that says `mdy` had its rows with `13/01/2027` refused, while the stop with `12/01/2027` was moved to 1 December. The sheet itself showed that the order was wrong, so such a sheet is now refused whole.
A row of totals was refused as a facility with a bad name, and now names its cause. All 538 runs were repeated after those fixes, and only those answers changed.

No program can catch a sheet in the wrong order whose days are all under 13. Shared and private cells are kept as text, so the same export as CSV and as a workbook differs where `2450.00` becomes `2450`, and a sync edits that.

## Time

An optimized build, with four peers on two cores of a machine whose load was about 200. So the gateway's CPU time says more than the wall time. The export has 5,000 rows of 17 columns at 500 facilities, of which a few are far busier than the rest. Each figure is one run, in seconds.

| 5,000 rows | wall | the gateway's CPU |
| --- | --- | --- |
| a sync, all new | 5.4 | 4.2 |
| a sync, unchanged | 3.0 | 2.9 |
| the same as a workbook, by the command line and by TypeScript | 3.3 and 3.4 | 3.2 and 2.9 |
| a plain import by the command line, all new, twice | 21.7 and 21.0 | 15.7 and 17.6 |
| the same again, when all are booked | 10.9 | 9.3 |
| a plain import as one request, all new | 12.0 | 7.4 |
| the same again | 6.9 | 5.3 |
| a step of one row, three times | 1.0 to 1.1 | 0.6 to 0.7 |

**About half of a plain import's time goes to its steps.** The command line sends the whole sheet ten times, for 500 rows each. Every step parses it three times, reads all 500 plans and orders all rows, which is the 0.7 s above, so the cost grows with the square of the rows.
The rest of the profile was flat, and why one request still costs more than a sync was not traced. Larger steps would be the cheapest cure, at the price of rarer progress.

These are by TypeScript, with 20,000 appointments in the log. Wall times are medians of up to five calls, and CPU times are means, in milliseconds.

| call | wall | the gateway's CPU |
| --- | --- | --- |
| a stop's `PUT` | 199 | 26 |
| an owner's move | 218 | 28 |
| a history; the count of requests | 51; 42 | 8; 7 |
| a read of 2 keys; of 1,000 | 50; 49 | 6; 8 |
| the first search, with no index | 2,471 | 2,590 |
| a search for one load, just after the index was complete | 50, and 473 at worst | 114 |
| a page of 200 | 68 | 40 |
| all 20,000, in pages of 5,000 | 2,378 | 1,660 |
| the CSV file of 5,000 visits | 666 | 345 |

The command line took 0.08 s for a search, 0.4 s for a stop, 0.5 s for that file, and 4.3 s to list 25,000 in pages of 200.

Python was timed only in a test build, with assertions, so its figures are upper bounds. A stop, a move, a history and a read of 1,000 keys each took under 30 ms of CPU. Its first three searches among 20,000 took 4 to 7 s of CPU each, while it built its index, and later ones 10 ms.
A sync of 5,000 rows took 17 s of CPU, and 34 s in a process that was keeping an index. The console was not timed.
