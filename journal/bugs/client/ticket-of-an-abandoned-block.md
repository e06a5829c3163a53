# A ticket of a block that a recovery abandoned is called failed

**How it showed.** A test books, kills all five peers at once, and recovers from two, which have too few pieces of the booking's block. In one run the kill came before a survivor had stored that block's certificate.
The draft then said that the block "may have been confirmed", where the test expected "confirmed". Sixteen more runs did not meet that race.

**A wrong guess** was that only the test's wording was at fault. A reviewer read on, and found that the ticket's answer would be wrong too.

Of 120 runs on six crowded cores, 19 then met the race, and gave that wrong answer.

**Cause.** A recovery that accepts the loss of a notarized block keeps the log only up to the block before. A ticket's search finds every kept block whole, and answers "failed".
The booking is indeed not in the new log, and its loss was accepted by name. But it may have been confirmed, so the answer should be "unknown", as it is for a certified block that was lost.

**Fix** (`Ticket::may_be_in_a_lost_block`). The genesis already says, in `keeps_heights`, whether any recovery may have lost a block. If one may, a ticket whose window goes past its own federation's last kept block is "unknown" unless it is found.
That flag covers the whole lineage, and is never set under protocol version 1. So some tickets that did fail are now "unknown" too.

**Test.** `after_a_recovery_a_ticket_has_failed_if_and_only_if_every_block_of_its_window_shows_that` shows it only when it meets the race.

## The fix missed most lost bookings

A separate check rolled every disk back past two bookings. The second had read a block that was itself lost, so its read height was above the new log's origin. It was searched for in the new log, and called failed.
`Ticket::is_inherited` now goes by the ticket's federation. The outside check's case `ticket_read_in_a_lost_block.py` shows it with no race.

The same check saw that `keeps_heights` was set though lying salvages could hide a block. From version 4 it needs salvages for 67 seats beyond any that liars could hold, and under earlier versions tickets do not rest on it.
A first try asked for 133 seats. That was too many for three of five equal firms, of which only one can lie, and an existing test caught it.

**One fault test was changed.** `brokers_with_two_thirds_of_the_stake_recover_every_confirmed_booking_and_fewer_cannot` recovers from two peers of five, and accepts the loss `unproved`. It wanted "failed" for a ticket whose window goes past the last kept block.
Either salvage could hide a block there, so the test now wants exactly "unknown" for such a window, and exactly "failed" for one that was kept whole. Its faults and timing are the same.
