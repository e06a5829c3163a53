# A rival's rubbish filled memory, and ended a day's listings

**How it showed.** With 40 MB of rubbish in `facility/`, 16 lists of the facilities at once grew a peer by 654 MB. With 60 MB inside one day, on a slow link, `free` failed for good.

**The cause.** A listing held every row until its end, and read all of its pages at one height, which keepers hold for 64 blocks.

**The fix.** `Client::sift` keeps only what its caller makes of each row. Once its height is 16 blocks old, it applies the folder's proved changes since then to what it has, and goes on at their height.
So the answer is still of one height. A day is read again if its plan has changed by then. The lists of facilities and of runs, a day and its free doors all use it, as does `Client::list`.

**Wrong guess.** To go on at a newer height without the changes would show an appointment that was moved meanwhile twice, or not at all.

**Tests.** `a_rivals_rubbish_in_the_list_of_facilities_is_not_held_in_memory`, `a_rivals_rubbish_makes_a_listing_slow_and_not_impossible`.

**The cost.** From its second page, a listing also asks for the latest height. Each step to a newer height may wait 4 s, since keepers hold a watch's question that long.

**What was tried against it.** An appointment was moved across the rubbish without a pause. Its day held, and `Client::list` failed until it was sifted too:
`a_slow_listing_shows_an_appointment_that_keeps_moving_once_and_where_it_was_at_that_height`.

**An edit that looks for appointments** listed them inside its transaction, which was too old by then, again and again. Now it keeps the cells of a slow listing, begins again with new patience, and
reads only the folder's changes since: `an_edit_is_saved_though_its_listing_takes_more_blocks_than_a_transaction_may`. It still depends on the whole folder, so no booking slips past it.

**What is left.** An edit takes as long as the rubbish takes to read. While blocks come at full pace, it also waits 4 s after every 16, since a keeper holds a question about an unchanged folder.
So `a_rivals_rubbish_does_not_keep_a_facilitys_owner_from_closing_a_door`, which allows 45 s for 16 MB, may still fail. We first blamed 64 blocks that pass within those 4 s, but blocks are dated 200 ms apart, and the test only runs out of time.

- *Tried, and undone:* to read on at the old height while that question is held. In one run the test's edit was then saved in about 40 s. But a few more megabytes would bring the bug back, and on a slow link the page that is given up delays the next.
  To have the question answered at once would likewise save only the waits.
- *Not built:* to leap from a key that is no cell's to the next that could be one. That passes the test's rubbish, which lies in one place. A rival would spell its keys as cells, at the same price.
- *Not built:* to read only the cells of the doors that the edit touches. Keys are in order of time, and a booking may be any time ahead, so there is no end to those keys. To stop anywhere would overlook a booking.

A `list` in a transaction, and a caller that pages through plain keys, still need one height. The full cure is a count of live rows in each branch of the trie, and a price on space.
