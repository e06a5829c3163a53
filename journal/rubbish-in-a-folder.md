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

**What is left.** A transaction, and a caller that pages through plain keys, still need one height. So `a_rivals_rubbish_does_not_keep_a_facilitys_owner_from_closing_a_door` may fail. The full cure is a count of live rows in each branch of the trie, and a price on space.
