# A second tab booked a load again

**How it showed.** A booking of the first free door got no answer, and its tab said not to book elsewhere. A second tab said nothing, the dispatcher booked there, and the first tab's next try
took another door. Closing the tab or signing out forgot the write too. And a form that was filled in while the last booking was on its way was booked without the notes that it showed.

**The cause.** The write was kept in `sessionStorage`, which is one tab's. The form sent a draft that all forms share, which the last booking's answer had emptied.

**The fix.** The write is kept in `localStorage`, under its firm's name. A tab takes it up when it is opened or looked at, when a try has failed, and before it would begin a write of its own.
Each such tab asks until it has the result itself, which the request key makes safe, and "Stop asking" in one stops them all. A form sends its own fields, and an answer empties only what it sent.

**Tests.** `test_a_second_tab_knows_of_an_unconfirmed_write`, `test_an_open_tab_hears_of_an_unconfirmed_write_and_stops_asking_with_the_other`,
`test_an_unconfirmed_write_outlasts_its_tab_and_a_sign_out` and `test_a_form_books_what_it_shows`.

**The cost.** A load's name stays on the browser's disk until its write is settled. Another browser knows nothing of it.

**What was tried against it.** Two things broke it.

- Whoever opened the console next for that firm sent the write on unasked: a day later, when its load had long been booked from another desk, or to another federation with a firm of that name.
  The browser now notes when and where it was last tried. After five minutes, or elsewhere, it still holds up other writes, but waits for "Send it again" or "Forget it". A recovery makes
  another federation, in which the key still counts, so the write is not simply dropped. `test_a_write_that_was_left_behind_is_sent_on_only_when_asked` shows both.
- A link with another token, opened in the same tab, had the next try sent under that token, which may be another firm's. A write now keeps the token that it was taken up with, and the
  page is loaded afresh: `test_an_unconfirmed_write_is_not_sent_under_another_token`.
