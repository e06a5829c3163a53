# A second move split a lengthened booking

**Found by** reading the journal. 08:00 was moved to 08:00 and 09:00. A colleague moved 08:00 to 10:00, and the load had 09:00 and 10:00.

**Cause.** A plain booking is known by its keys and its value, and all of those still stood.

**Fix.** Each move notes the booking's new keys, in a row that is named by its old ones (`txn/successors.rs`). A later move follows those notes. If one names a further key that was written together with its own, with the same value, the booking is gone.
A move from no keys at all, which a separate test of the routes found to book a slot, is refused.

**Not chosen.** A height in `replaces` would protect only callers that send it. To look in the booking's block would make every move fetch one, perhaps from the archive.

**Tests.** `a_booking_that_a_move_has_lengthened_is_not_split_by_a_second_move`, `a_lengthened_booking_is_followed_through_later_moves_and_can_be_moved_once_it_is_short_again` and `a_move_of_no_keys_books_nothing`.

**Cost.** A move reads one more row, in the same round trip, and writes one more. A booking that is back at keys which it has left takes a round trip for each move in between.

**Wrong guesses.** A separate test of plain keys split a booking in two more ways. A move that kept no key was thought to need no note, but the next can come back: 08:00, 09:00, and then both.
And notes were named just as markers are, so a restore took one that had been written twice for tampered with, and blanked it. It also asked for `--lost-root` for a firm with a new root key that had only moved plain keys. Notes now have folders of their own, `.requests/moves-XX/`.
The tests are `a_booking_that_has_moved_away_and_come_back_longer_is_not_split` and `a_booking_that_was_lengthened_twice_is_not_split_after_a_restore`.

**Limits.** Release 9647447a neither writes nor reads notes. A note has at most 81 keys, the added ones first, and 16 notes are followed.
Each choice carries its own note, so a move whose choices have over 1,024 keys in all notes only those that keep a key. Even so, 32 overlapping choices of 80 keys can be refused as too large.

## What is left

An import keeps no transactions. So if the added key was released, and booked apart with the same value, a restore leaves the very rows of a lengthened booking, and a move of the first part is `skipped`.
Nothing changes, where the other guess would split a booking. A release cannot correct the note, which is named by keys that it is not told.
