# The console saved other things than it showed, and erased unasked

**Found** by a separate test of release 0.3.0's console, in Chromium on real peers. Each has a test in `tests/test_console_unasked.py`, which fails on that release.

Most had one cause: a form chose what to send by what had been edited, or by a rule that it did not show. Now **a form sends what it shows, and shows what it sends.**

| how it showed | cause | fix |
| --- | --- | --- |
| Emptied directions stayed, after "Saved" | Empty fields were left out, and a `PUT` keeps those | Every field is sent |
| Reschedule saved another door than it showed | The door was sent only if it was edited | It is always sent. An empty field means the first free door |
| Rebook dropped details and private fields if the load or the facility changed | They were carried unseen, so carrying them to another owner would have been a leak | Each is a ticked box in the form |
| Rebook lost the stop | It made a plain booking | It puts the stop, with `rebook`. That request would move a door that the stop has had since, so the page looks first |
| A sync offered to erase columns in one click | A column that is not ticked is removed, and ticks were forgotten | Ticks last to the next file. If the dry run would still erase a column, the only buttons are to keep it, or to erase it after a question |
| "Check again" booked a corrected file's old contents, or called it not UTF-8 | The text was read once, and every failure to read was blamed on the encoding | The file is read before each check and before booking. Chromium refuses a file that has changed, and the page then asks for it again |
| A retried sync said "3 Unchanged" | A sync stores no answer, so its second try finds all in step | After a retry, a row that is in step is told by the change that its dry run showed |
| A stated arrival erased a completion. Reschedule approved, or erased a mark | The forms did not say so | A second question names the times that would go. Reschedule says what else it does |
| A mark that was pressed in a stall was dated at its end | The log dated it | The page states the time of the press |
| A guard could not type a stated time | The Gate took every key, and every click, for its scan field | A question's fields keep the keyboard |
| Reschedule did nothing if it could not read the plan | An uncaught error | It says that nothing was sent |

## The time of a mark

A request that is sent again must be the same request, so the page cannot add a time once it notices a stall. Every first mark therefore states one, by the peer's clock, which the page takes from the `Date` of each status. A kiosk's own clock may be wrong by more than the log allows.
The cost is that such marks are the owner's word, to within about a second, with the log's time beside them in `arrival_marked_at`.

A no-show may hide an earlier arrival, which only a mark with no time brings back, and an owner's view does not show it. So a mark that follows a no-show goes with no time, and is corrected by a second mark if the log dated it over 5 s late. If the page is closed between the two, the late time stays.

## What was rejected

The page could have ticked the columns that the appointments already share. But one appointment with a shared `Rate` would then share every row's, with every owner. So a person chooses.

**A fault of the first fix.** A separate test found that "Keep those columns" matched a dispatcher's typed `notes` to an export's internal `Notes`, and ticked that column for every row. The owner then read each margin, and the typed note was gone. The button now asks first, names the column, and says that owners would see it in place of what is there. `test_a_colleagues_columns_are_erased_only_on_purpose` shows that. A sync still cannot leave such a typed field alone while the sheet has a column of its name.
