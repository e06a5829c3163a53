# A rival's receipt for another broker's door

**How it showed.** A rival wrote a record with another broker's door and time in its own namespace, and `verify` passed the receipt. Keys with a space of no width made it look like a true one.

**The cause.** `verify` printed a transaction's writes, and held nothing against anything.

**The fix.** A booking or a move always writes all of its cells. `verify` refuses a transaction with a record that is unsound, or is booked and lacks a cell, or does not lie in whole cells.
It says in words which door and time are proved, and escapes all that is not ASCII in a key.

**Tests.** `a_rival_gets_no_receipt_that_verifies_for_a_door_that_another_broker_holds`, `a_receipt_says_which_door_and_time_it_proves_and_fails_unless_it_has_all_of_their_cells`.

**The cost.** None but the escapes.

**What is left.** A receipt has no plan, so it cannot show how long the facility's cells were. A rival can take the five-minute cells at 14:05 and 14:10 where cells have 15, or the cell at 14:00 as a long one where they have 5.
`verify` names that condition, and `a_rival_gets_no_receipt_that_verifies_for_ten_minutes_in_cells_that_the_facility_does_not_use` is expected to fail. To prove the plan in every booking would add up to 16 KiB to each.
The cure is a receipt that also has the plan's block and its history.
