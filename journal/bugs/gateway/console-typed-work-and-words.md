# The console discarded typed work, and some of its words misled

**Found** by a separate test of release 0.3.0's console, in Chromium on real peers. The tests are in `tests/test_console_plain.py`, and each fails on that release.

| how it showed | cause | fix |
| --- | --- | --- |
| A typed mapping went when it was folded, hidden or left. "Forget it" took one click | Each drawing of the view made a new form | The form outlasts the view, and forgetting is a question |
| A removed closure went on Esc, and a booking on a reload | Only the values of present fields counted as work, and only within the page | A form that has lost or gained a row counts too, and the browser asks before it leaves |
| A colleague's change emptied the Reschedule form | The buttons were drawn afresh | The form opens again with what was typed, says why, and needs a new tick |
| After a stale edit of a plan, all had to be typed again | | The changes are laid over the colleague's plan, to be checked and saved |
| "No appointment has that", while a filter hid the load | The filter was carried into the search | A search drops the filters, and an empty list names any that are set |
| A row with a corrected private field was "Already booked" | Private fields take no part in whether a row is a repeat, and nothing compared them | The rule for twins now makes the row `invalid`, as for a shared column. A first fix, which left it `already` with a message, was dropped for that |
| A visit from 23:00 to 02:00 was not among the next day's Visitors | The list went by starts | It asks for `overnight` visits too, and dates them |
| "Extended to 19:45" named the start. A history left out lengths, edited fields and a move's reason | | Each revision is compared with the one before |
| An unchanged Reschedule form recorded a move. A frozen load went to a dry door with no word | | The first sends nothing, and the second needs a second yes |
| A green "Moved" outlasted the next move, and polled for a 404 | It followed the holder's route, which an owner cannot read | It follows the visit |
| "Book it again", after the load was booked at another facility | Only the same facility was looked at | The notice names the other door |
| "Change 30 stops" beside "28 Unchanged" | An adoption is a write that changes no stop | Such rows are "To be linked to its stop" |
| "Was" for a running visit, a week titled with one day, a later page counted as all, a count of requests that lagged, and no "Extend…" at the start | | Each says what is so |
| A guard was told of `at`, `no_show` and ids. A saved mapping refused a plain file with no word of the mapping | The gateway writes for programs too | `words.js` rewords those, and the refusal names the mapping |
| On a phone, notices took a quarter of the screen, and a tab was cut off | | They take an eighth and scroll, and the tabs wrap |

None costs a request, but that Reschedule always reads the plan.
