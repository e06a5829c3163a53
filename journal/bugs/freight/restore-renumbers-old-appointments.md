# A restore raises the sequence of an appointment of version 1

**Found by** a separate test of the operator's tools, on real peers. It is open.

**How it shows.** Release 882db9df booked an appointment, which was moved after an upgrade in place. A restore then changed its `sequence` from 1 to 100000. Its state is right, and the sequence only rises.

**Cause.** The first revision after an imported record of version 1 leaps, since the log that was left may have had later ones. An import gives every row height 0, so a restore makes the record look imported before that revision too.

**What was weighed.** To leap only for a revision that was made since this log's founding. No fix was built, since that one is worse: a log that version 1 founded on an import is of generation 0 too, and its first revision rightly has 100000.
Its export looks just like the other, so that sequence would fall to 1, and calendars would ignore the later revisions. An exact fix needs exports that say whether a record was imported before.

**Test.** `a_move_of_an_appointment_of_version_1_keeps_its_sequence_through_a_restore` is expected to fail.
