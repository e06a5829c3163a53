# A second move split a lengthened booking

**Found by** reading the journal. 08:00 was moved to 08:00 and 09:00. A colleague moved 08:00 to 10:00, and the load had 09:00 and 10:00.

**Cause.** A plain booking is known by its keys and its value, and all of those still stood.

**Fix.** Each move leaves one note, in a row that is named by its old keys and its value (`txn/move_note.rs`). A move that finds its own note is at keys that have been left before, and looks in the block that wrote them. If another key of that choice still stands, the booking is gone.
A restore keeps no blocks, so it writes into each note which keys were booked together (`import/moves.rs`).
A move from no keys at all, which a separate test of the routes found to book a slot, is refused.

**Not chosen.** A height in `replaces` would protect only callers that send it. With no notes, every move would fetch a block, perhaps from the archive. A note for each key would double a move's writes, and one for each value would let only one move of that value into a block.
To keep old positions in imported rows would change the roots of every import, and still not name the other keys.

**Tests.** `a_booking_that_a_move_has_lengthened_is_not_split_by_a_second_move`, `a_lengthened_booking_is_followed_through_later_moves_and_can_be_moved_once_it_is_short_again` and `a_move_of_no_keys_books_nothing`.

**Cost.** A move reads one more row, in the same round trip, and writes one more, so it has room for 1,023 writes of its own. A booking that is back at keys which it has left fetches a block, and cannot be moved while that is not to be had.
A restore holds all notes in memory. If there are any, it reads the export up to twice more.

**Wrong guesses.** A separate test of plain keys split a booking in two more ways. A move that kept no key was thought to need no note, but the next can come back: 08:00, 09:00, and then both.
And notes were named just as markers are, so a restore took one that had been written twice for tampered with, and blanked it. It also asked for `--lost-root` for a firm with a new root key that had only moved plain keys. Notes now have folders of their own, `.requests/moves-XX/`.
The tests are `a_booking_that_has_moved_away_and_come_back_longer_is_not_split` and `a_booking_that_was_lengthened_twice_is_not_split_after_a_restore`.

## The first fix was a chain

Each note named the booking's next keys, and a move followed up to 16 of them. A separate test on real peers found the first three faults, and reading found the last. The present rule replaced the chain.

| how it showed | cause | test |
| --- | --- | --- |
| After a restore, a booking that stood was `skipped` | All imported rows counted as written together | `a_booking_whose_added_slot_was_booked_apart_can_be_moved_after_a_restore`, `a_new_booking_of_slots_that_another_with_its_value_has_left_can_be_moved_after_a_restore` |
| After over 16 moves, a stale one left a slot behind | The end of the search was taken for "not lengthened" | `a_booking_that_comes_back_longer_after_many_moves_is_not_split` |
| A move with dozens of long choices was too large | Each choice carried its keys twice | `a_move_with_32_long_choices_that_overlap_its_booking_is_not_too_large` |
| A stale move split one of two bookings with one value | The other's move had written over a link | `a_booking_is_not_split_though_another_with_its_value_has_passed_through_its_first_slot` |

## A stale move passed for a repeat

A separate attempt to break these fixes moved 08:00 to 09:00 and 10:00, and then 08:00 to 09:00 alone. The second was told `booked`, and a move of what it had been told left 10:00 behind.
The check for a repeat asked only whether the broker had the choice. It now also asks whether the choice is all that was booked. At first it did so only if a note showed an earlier move, and a release and a new booking got past that.
The test is `a_stale_move_is_no_repeat_of_one_that_took_more_keys`. A move's repeat with no request key now fetches a block, and after a restore it is refused, since there is no block to ask.

## What is left

Release 9647447a neither writes nor reads notes.

An export shows which rows one transaction wrote, and not which of them it booked. So if further keys got the same value there, the restore counts them only if a move's note says that its `also` had no such value, and only if they fit in 16 KiB.
Otherwise a move from those keys is refused, and says that it cannot tell: `a_move_is_refused_if_an_export_cannot_show_how_long_its_booking_is`. So is one after a restore by release 9647447a.
