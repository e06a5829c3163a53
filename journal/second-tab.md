# A second tab booked a load again

**How it showed.** A booking of the first free door got no answer, and its tab said not to book elsewhere. A second tab said nothing, the dispatcher booked there, and the first tab's next try
took another door. Closing the tab or signing out forgot the write too. And a form that was filled in while the last booking was on its way was booked without the notes that it showed.

**The cause.** The write was kept in `sessionStorage`, which is one tab's. The form sent a draft that all forms share, which the last booking's answer had emptied.

**The fix.** The write is kept in `localStorage`, under its firm's name. A tab takes it up when it is opened or looked at, when a try has failed, and before it would begin a write of its own.
Each such tab asks until it has the result itself, which the request key makes safe, and "Stop asking" in one stops them all. A form sends its own fields, and an answer empties only what it sent.

**Tests.** `test_a_second_tab_knows_of_an_unconfirmed_write`, `test_an_open_tab_hears_of_an_unconfirmed_write_and_stops_asking_with_the_other`,
`test_an_unconfirmed_write_outlasts_its_tab_and_a_sign_out` and `test_a_form_books_what_it_shows`.

**The cost.** A load's name stays on the browser's disk until its write is settled. Whoever signs in next for that firm, and may write, sends it on. Another browser knows nothing of it.
