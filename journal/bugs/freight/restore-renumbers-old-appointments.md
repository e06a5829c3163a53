# A restore raises the sequence of an appointment that version 1 booked

**Found by** a separate test of the operator's tools. It was open in release 0.2.0, and [is fixed for later restores](generations-have-dates.md).

**How it shows.** Release 882db9df booked an appointment, and it was moved after an upgrade in place. A restore turned its sequence from 1 to 100000, with no change. Its state is right.

**Cause.** The first revision after an import leaps, past any that the import lost (`Story::sequence_in`). Version 1 had no generations, so the only sign of an import is a record at height 0. A later restore puts every record there.

**Why it stayed.** These two pasts leave a restored log the same record, the same rows of generation 0 and the same first generation:

| past | the move's sequence before the restore |
| --- | --- |
| booked, upgraded in place, moved | 1 |
| booked, imported by 882db9df, upgraded in place, moved | 100000 |

Any rule that keeps the first at 1 lowers the second, and a calendar then ignores every later change. It would also lower the sequences that restored logs have already shown.
So it is of one kind with [a lapse's sequence](lapses-across-recoveries.md): an exact fix needs an export and a genesis that say how each earlier generation began, and could help only later restores.

**Wrong guess.** That it was enough to leap only for a revision of the present log. That is the rule which lowers the second past.

**Test.** `a_move_of_an_appointment_of_version_1_keeps_its_sequence_through_a_restore` was expected to fail.
