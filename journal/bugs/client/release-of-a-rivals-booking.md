# A release that took a rival's booking

**How it showed.** A broker booked a slot in an open namespace as `1001`, and released it. A rival booked it, also as `1001`. The first broker
sent its release again, as it would after a lost answer, and the rival's confirmed booking was gone. A repeated move did the same. And two clerks
who moved one booking to two places were both told "booked".

**The cause.** `Won::held` compared a row's value and not its writer, and a move booked its new slot whatever had become of the old one.

**The fix.** One function, `held` in `client/src/booking.rs`, says which rows are a booking's, and it compares the writer too. A booking that
`replaces` one which its broker no longer has books nothing, unless it is found to be a repeat. That is `Booked::Gone`, `skipped` over HTTP, exit
code 3, and `NotFound` in Python. The seats certify it, since the booking may be newer than the read. A `literal` request goes by values alone, as a trace must.
Freight compared writers already.

**A wrong guess.** We first meant to call a booking gone when none of its keys is left. But a move from 08:00 and 09:00 to 09:00 and 10:00 leaves one
of the old keys with the same writer and value. A second move of the old booking would take 09:00 away, and leave the load with 10:00 and a new slot. So a move needs all of its keys.

**Tests.** In `client`, `a_release_that_is_sent_again_leaves_a_rivals_booking_with_the_same_words`, `a_move_books_no_slot_that_a_rival_has_booked_with_the_same_words`,
`two_moves_of_one_booking_leave_one_booking`, `what_an_overlapping_move_has_left_of_a_booking_cannot_be_moved` and `a_literal_request_goes_by_values_alone`.
In `harborline`, `a_release_or_a_move_leaves_a_rivals_booking_with_the_same_words`. The simulation holds each "gone" against its model.

**The cost.** A steward clears another's row with `delete`. A booking that a rival has partly written over can be released, and not moved.

**Tried against it,** by reading: an old read, a repeat with and without a key, `replaces` with another value, and each door, which all come to `held`. None touches a rival's row.
A booking is named only by its keys and its value, so one limit was left, and [was fixed later](lengthened-booking-split.md). If 08:00 is moved to 08:00 and 09:00, a second move of 08:00 alone is word for word a request to move a part of the
new booking, and leaves 09:00 behind. An appointment has an id, and no such limit.
