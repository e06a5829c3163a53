# A form could be edited while its write waited, and the edits were not saved

**Who found it.** A separate test of the recent fixes to typed input and the console.

**How it showed.** A hold or a trip waited behind another write. Its lists could still be changed. The earlier choices were saved, and the form then closed. The facility's editor, a move, an edit and a reason did the same.

**The cause.** A form is read when it is submitted. Only a booking's load and notes were made read-only.

**The fix.** `inTurn` takes the form that a write was read from, and disables all of it until the answer comes. A refused form gets the keyboard back. The form for pallets stays open, since what is typed there is the next booking.

**Tests.** `test_a_form_cannot_be_edited_while_its_write_waits`, `test_a_refused_form_has_the_keyboard_again`.

**The cost.** A mistake that is noticed during the wait is corrected after the answer.

**What was rejected.** Reading the form when its turn comes would send a half-typed edit.
