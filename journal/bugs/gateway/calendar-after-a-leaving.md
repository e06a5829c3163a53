# A calendar could miss an owner's leaving, and merge a liar's bookings

Found by a separate check of a record against every promise.

**How it showed.** An event's title became "MUST BE MOVED" with the same `SEQUENCE` and `DTSTAMP`. And several claims that a modified client gave one id had one `UID`.

**The cause.** A stamp was the date of a revision or a plan, and a leaving is neither. A `UID` was the holder and the id.

**The fix** (`calendar.rs`). The stamp is one second later once the owner has gone, which is for good. Later events of one id get a number. The tests are `a_calendar_has_a_later_stamp_once_the_owner_has_left` and `bookings_that_a_modified_client_gave_one_id_are_separate_events`.

**The cost.** None.

**A wrong guess.** To stamp a stranded event with the newest block's date. The event would then change at every fetch.
