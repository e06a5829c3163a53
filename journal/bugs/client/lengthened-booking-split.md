# A second move split a lengthened booking

**Found by** reading the journal. 08:00 was moved to 08:00 and 09:00. A colleague moved 08:00 to 10:00, and the load had 09:00 and 10:00.

**Cause.** A plain booking is known by its keys and its value, and all of those still stood.

**Fix.** A move that keeps any key notes the booking's new keys, in a row that is named by its old ones (`txn/successors.rs`). A later move follows those notes. If one names a further key that was written together with its own, with the same value, the booking is gone.
A move from no keys at all, which a separate test of the routes found to book a slot, is refused.

**Not chosen.** A height in `replaces` would protect only callers that send it. To look in the booking's block would make every move fetch one, perhaps from the archive.

**Tests.** `a_booking_that_a_move_has_lengthened_is_not_split_by_a_second_move`, `a_lengthened_booking_is_followed_through_later_moves_and_can_be_moved_once_it_is_short_again` and `a_move_of_no_keys_books_nothing`.

**Cost.** A move reads one more row, in the same round trip, and one that keeps a key writes one more.

**Limits.** Release 9647447a neither writes nor reads notes. A note has at most 81 keys, the added ones first, and 16 notes are followed.
