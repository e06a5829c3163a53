# Appointments after a change of time zone or slot length

| how it showed | the cause | the fix | the test |
| --- | --- | --- | --- |
| After a facility's time zone was put right, its holders saw the old hour, and an appointment near midnight was missing from its day | A record's time and its day's folder are fixed when it is written | A listing or a look-up tells the time by the present plan. A listing reads the two days on either side too, and keeps those that start on its day | `an_appointment_is_listed_by_its_facilitys_clocks_after_the_time_zone_is_put_right` |
| After a change from 10- to 30-minute slots, past appointments were gone, or had other lengths | Old cells were read by the new length | The plan keeps when the cells' length changed, and each cell is read by the length of its time | `a_past_day_still_shows_its_appointments_after_the_slot_length_changes` |

To refuse a change of zone while appointments are to come would have let one rival's cell fix the zone for good. A history, a feed of changes and a repeat tell of a write as it was, with the offset that it had.

**The cost.** A day's list reads five folders for one, in one more round trip. A booking reads no more. A stored plan may have a field `recuts`, with up to 32 changes.

**What was tried against it.** Two things broke it.

- An owner who was refused a change of slot length could delete the plan as a plain key, and make it again. Nothing was checked then, so with cells of another length a rival could book a door that
  was held. A plan that follows no usable one is now held to the records of the appointments to come: `a_plan_that_is_deleted_and_made_again_with_other_cells_gives_no_door_twice`.
  So making a facility lists its folder and depends on it, and a rival who writes there first can hold that up, as one who takes the name can. Past days are [read by their records](rivals-in-the-way.md#a-past-day-was-misread-at-a-door-that-came-back).
  An owner that writes a plan of its own as a plain key is still [trusted with its doors](../../../docs/design/threats.md).
- The 33rd change dropped the first, and every day before that was misread. It is now refused, and two changes at one time undo each other: `a_past_day_is_not_misread_however_often_the_slot_length_changes`.

By reading, these hold: zones 26 hours apart, the first and last days that can be named, a booking that races a change of length, and a rival's `recuts` that are many, unsorted or no times.
A change there and back within one quarter of an hour stores its two times out of order. An appointment between them is read by its record too.
