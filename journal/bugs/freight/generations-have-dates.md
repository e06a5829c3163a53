# A restore raised the sequence of an unchanged appointment

Nothing stores a sequence. It is counted from an appointment's revisions, and leaps by 100,000 for each generation between two of them. Two kinds of revision could not say which generation they were of.

## A lapse has only a time

[A restored log knew only its own first date](lapses-across-recoveries.md), so every earlier lapse counted in the generation just before.

**Fix.** From protocol version 4 a genesis lists the dates on which earlier generations began, and an export repeats the list. A log that was recovered under an earlier version has some dates only in its old headers. Its export proves those headers, so an exporter cannot make a date up. It can leave a header out, as it must if that is lost, and a sequence then rises as before.
`found` has the old genesis, so it takes that file's date even from an export of 0.2.0.

**The trap.** A better date can *lower* a sequence. A log that 0.2.0 restored and then recovered has already shown 100000 for an old lapse, and its first header would now bring that back to 1. Calendars would ignore every later change.
So the list that is handed on is exactly the list by which the old log counted, and it ends where that one ended.

## A booking of version 1 has no generation

Its first change leaps if the record was imported, and [a restore made every record look imported](restore-renumbers-old-appointments.md).

| option | why not |
| --- | --- |
| One flag for each generation: it began with an import | A log that 882db9df founded on an import has both kinds of record |
| A list of the records in the genesis | It grows with the bookings, and every client reads the genesis |
| A field in the record | Version 1 let a broker write anything there, and the record is under a version's digest |

**Fix.** An imported row has height 0 and an index that nothing used. A restore gives the index 1 to a record that was written in a block, and later restores keep it. Deeds keep their order in the same way. The export already had the position, so this holds for exports of 0.2.0 too.

**Cost.** Eight bytes of genesis for each earlier generation. What old releases did not record is [in the reference](../../../docs/reference/compatibility.md#sequences-that-a-restore-raises).

**Tests.** `a_lapse_from_before_a_restore_keeps_its_sequence_through_the_next` and `a_move_of_an_appointment_of_version_1_keeps_its_sequence_through_a_restore` were expected to fail, and pass.
`a_lapse_keeps_its_sequence_through_recoveries_an_upgrade_and_restores` and `an_export_with_other_dates_for_the_generations_proves_nothing` are new.
