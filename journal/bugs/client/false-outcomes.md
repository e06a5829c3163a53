# False answers from `outcome`

| what was looked up | what it said | the cause, and the fix |
| --- | --- | --- |
| After a recovery, the ticket of a keyed booking that was taken | saved | The gateway did not ask whether an inherited transaction wrote more than its marker. One function, `changed_anything`, now judges both kinds of block |
| The ticket of a revocation that was saved late | it changed nothing | Only rows counted as a change. An action does too. And `revoke` had exited with 1 while undecided: every command now exits with 4 then |
| A saved ticket, when the header file cannot be written or the block cannot be rebuilt | nothing changed | The look-up's own trouble was passed on. The receipt is now given all the same, and other troubles are "unknown" |
| A saved ticket that had lost its last digit | never saved | It named another window, and absence from that was well proved. A ticket now ends in eight digits that check the rest |

To put the height first would have caught a ticket that is cut short, and not one that is mistyped.

**Tests.** In `client`, the module `tickets`. In `harborline`, `after_a_recovery_the_ticket_of_a_booking_that_was_refused_does_not_say_saved` and `a_revocation_that_is_saved_late_is_never_said_not_to_be`.

**The cost.** A ticket is nine characters longer, and one in the old form is refused as cut short.

**From before a recovery.** Python and Rust called such a ticket undecided for ever, since only a gateway read the blocks that were handed on. A peer now gives one whole, to an enrolled key
that asks `Question::Inherited`, and the client checks it against the id that genesis names. That costs a new question and answer, and up to 65 blocks fetched for a ticket.
The tests are `after_a_recovery_a_program_settles_old_tickets_without_a_gateway` and Python's `test_a_ticket_from_before_a_recovery_is_settled`.

**From another log.** A federation that was founded on an export called the ticket of an imported booking "not saved, and it never will be", since the transaction was in none of its own blocks.
A ticket now names its federation, in eight more digits, and one of another log is unknown. The test is `a_federation_that_imported_a_booking_does_not_disown_its_ticket`.

**Tried against it,** by reading: a ticket whose window spans two recoveries, or has a block that is lost or was not handed on, is found or stays undecided. A read from before a recovery cannot commit after it.
Also, a write that is written over later in its own block still counts as a change, and a keyed answer shows only the ticket of a transaction that ended as its request did.
A ticket of an earlier federation whose block a recovery left out is rightly not saved in this log. One of a rival recovery, or from before an import that was then recovered, is unknown.
