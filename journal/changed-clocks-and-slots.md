# Appointments after a change of time zone or slot length

| how it showed | the cause | the fix | the test |
| --- | --- | --- | --- |
| After a facility's time zone was put right, its holders saw the old hour, and an appointment near midnight was missing from its day | A record's time and its day's folder are fixed when it is written | A listing or a look-up tells the time by the present plan. A listing reads the two days on either side too, and keeps those that start on its day | `an_appointment_is_listed_by_its_facilitys_clocks_after_the_time_zone_is_put_right` |
| After a change from 10- to 30-minute slots, past appointments were gone, or had other lengths | Old cells were read by the new length | The plan keeps when the cells' length changed, and each cell is read by the length of its time | `a_past_day_still_shows_its_appointments_after_the_slot_length_changes` |

To refuse a change of zone while appointments are to come would have let one rival's cell fix the zone for good. A history, a feed of changes and a repeat tell of a write as it was, with the offset that it had.

**The cost.** A day's list reads five folders for one, in one more round trip. A booking reads no more. A stored plan may have a field `recuts`, which keeps the last 32 changes, so days before those can still be misread.
