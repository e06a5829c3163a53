# A facility's feed gave several bookings one id and one sequence

**Found by** [a record of requests](../gateway/webhook-ids.md) that had a member's own program in it.

**How it showed.** A visitor took ten days under one id, and each change had `sequence` 0. A program that drops a change for its low sequence missed nine.

**Cause.** A feed counted revisions in the pages that its step touched, and in those that the visitor's own record named.

**Fix.** A facility's feed already reads every page from eight days back when it starts, for the holds. It now keeps the pages of each id too.
If an id has more pages than its story, the sequence is counted over them all. The change still shows the day that it is about.

**Test.** `claims_of_one_id_on_several_days_have_rising_sequences_from_any_cursor`.

**Cost.** About 40 bytes for each claim, in each feed of a facility. Only a reused id takes a further read.

**Rejected.** To tell the whole story would show only its earliest stretch, and so hide the new booking. To trust a record that was written once fails, since the visitor also writes the list of pages that it has moved to.

**Left.** Visits that are over eight days past are not counted. To count them, a feed would have to read all of a facility's past. No row is filed by id but the visitor's own, and a visitor that wrote no record for its first visit can write a sound one for its second, which then looks just like an honest booking. So a search that only suspect bookings set off is evaded, and any bound on the search is a horizon that a visitor can wait out. Only seats could refuse a used id, in a later protocol version. `an_id_that_is_used_again_ten_days_after_its_visit_has_a_higher_sequence` is expected to fail.
