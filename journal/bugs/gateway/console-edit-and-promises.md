# An edit gave a load two doors, and the console did less than its manual said

**Who found it.** A separate test of the console, in Chromium on four real peers.

**How it showed.** An appointment was given the load of another at the same time, unasked. The warning of a date over 12 hours off was only at the Gate. A history lacked the load from before an edit. UTF-16 with a byte order mark was refused.
An owner's search said that no appointment has a load whose visit was two days ago.

**The cause.** Only new bookings looked for the load's other doors, and only the Gate's card had the warning. The history's first line names no load. The decoder went only by the chosen encoding.

**The fix.** An edit asks as a booking does. The warning goes with the buttons that mark. An edit's line names the load that it replaced, a byte order mark decides the encoding, and an owner's search says how far back it looks.

**Tests.** `test_an_edit_asks_before_it_gives_a_load_two_doors_and_the_history_has_the_old_load`, `test_an_owner_is_warned_of_a_far_date_and_told_how_far_back_a_search_looks`, `test_a_sheet_is_read_by_its_byte_order_mark_and_told_that_it_lacks_minutes`.
`test_no_sheet_and_no_series_gives_a_load_a_second_door` and `test_the_top_links_stand_apart_on_a_phone` cover faults from the same report that had been mended already.

**The cost.** An edit of a load's number reads three days' appointments first.

**What is no bug.** The Federation page does not name who has approved a resolution, and drops one that has passed. The manual promises only that it shows the open ones.
