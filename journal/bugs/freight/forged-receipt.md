# A rival's receipt for another broker's door

**How it showed.** A rival wrote a record with another broker's door and time in its own namespace, and `verify` passed the receipt. Keys with a space of no width made it look like a true one.

**The cause.** `verify` printed a transaction's writes, and held nothing against anything.

**The fix.** A booking or a move always writes all of its cells. `verify` refuses a transaction with a record that is unsound, or is booked and lacks a cell, or does not lie in whole cells.
It says in words which door and time are proved, and escapes all that is not ASCII in a key.

**Tests.** `a_rival_gets_no_receipt_that_verifies_for_a_door_that_another_broker_holds`, `a_receipt_says_which_door_and_time_it_proves_and_fails_unless_it_has_all_of_their_cells`.

**The cost.** None but the escapes.

## Cells of a length that the facility does not use

**How it showed.** A rival took the five-minute cells at 14:05 and 14:10 where cells have 15, and its receipt verified, with a condition on the slots that was false. It could also take the cell at 14:00 as a long one where they have 5.

**The cause.** A receipt had no plan, so it could not show how long the facility's cells were.

**The fix.** A receipt may have a *premise*, which proves what one key held when the transaction committed. That is a read at a later block and, if the key has been written since, its history and the block of the write that was in force.
An appointment's premise is its facility's plan, by whichever route the receipt is asked for. `verify` refuses it unless that plan had the door, and cells of that length.

**Tests.** `a_rival_gets_no_receipt_that_verifies_for_ten_minutes_in_cells_that_the_facility_does_not_use`. Against it, `a_receipt_is_held_to_the_plan_that_its_facility_had_when_it_was_booked` has a plan that later comes to suit the forgery,
a door that the plan has dropped, a premise with a part left out or swapped, and an owner that deletes its plan. `an_appointments_receipt_proves_a_plan_from_before_a_recovery` passes too.
The fuzzer's `exports` target has a seed for each way in which a premise is shown, and holds any that verifies to the true row.

**The cost.** Receipts have version 2, and those of version 1 are refused, and must be asked for again. An appointment's takes one more read, and once the plan has changed a history and a block, which it needs to be in the archive.
Its provenance reaches the block at which it was asked for. So one that is asked for [past the first 256 epochs](../membership/receipt-on-a-landmark.md) rests on a landmark, however early its booking was.

**Not taken.** To prove the plan in every booking would add up to 16 KiB to each. To go by the present plan alone would let an owner void every later receipt by deleting it.

## What is left

A plan that was imported is in no block, and one from before a recovery may be in a lost one, which no one can prove. A history forgets all but 10,000 heights. Once such a plan has been replaced, a receipt may lack it.
`verify` then proves the writes, and says that it is unknown whether the door was held. To refuse would take from honest brokers all proof of those bookings. A receipt that was asked for before the plan was replaced stays whole. Where the block is lost, the request first looks for it for 30 s.
`a_receipt_proves_its_door_though_the_imported_plan_that_it_was_booked_by_has_been_replaced` was expected to fail. That test passes now.

A premise shows the plan, and not that its writer kept freight's rules. By reading, an owner that changes its cells by a plain write can get a receipt for a door that another holds. It is [trusted with its own doors](../../../docs/design/attacks.md#doors-and-pallets).
