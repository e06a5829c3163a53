# Searches and lists left out what stood

**Found by** separate tests of freight, of inputs, of what the journal admits, and of the console.

| how it showed | cause | fix |
| --- | --- | --- |
| With no index, a search missed an appointment that lay across midnight of UTC, was edited, and was moved within the second day. So did `warn=true` | A candidate was judged by its first load unless the pages that were read had an edit, or it had a row of pages. The edit lay in the page before | Only an appointment with one claim of its own, which does not start with its page, and no row of pages, is judged by its first load. Any other is judged by its newest revision |
| `appointment list` and `visits.csv` missed an appointment that moved to an earlier page | They joined pages of different heights | Both are now [one answer at one height](../../decisions/what-a-request-may-cost.md). The file's limit of 100,000 lines went with that |
| `HAUPTSTRASSE` did not find `Hauptstraße`, nor `İzmir` `İZMİR` | Text was only lowered | It is folded by way of capitals, and a dot above an `i` is dropped |
| `l88123` did not find `L-88123`, though a booking takes them for one load | Searches had a comparison of their own | `load` and `q` also match a load's readings |
| A visit from 23:00 to 02:00 was in no list of the next day | A list had only those that start on its days | `overnight=true` adds the others. Without it a list is as before, since programs count each visit once by its day |
| A report and `visits.csv` counted a declined request as evicted | Both went by the state alone | The report leaves it out of `evictions`, and the file says `declined` |

**A wrong guess.** That to look for edits from one page earlier would do. An owner can move an appointment anywhere, and its holder can edit it there and move it back.

**Cost.** A search by load over all days, with no index, also reads each candidate's row of pages. The index is built again, since its words have changed.

**Tests.** Those of searches, lists and files in `tests/test_long_requests.py`.
