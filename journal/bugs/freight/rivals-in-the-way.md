# A rival kept an appointment from being cancelled, or a slot length from changing

| how it showed | the cause | the fix | the test |
| --- | --- | --- | --- |
| A day-long appointment could not be cancelled: "it is larger than 768 KiB" | A rival wrote a key for each bit of each cell's name, so the proof of who holds the cells did not fit | A cancellation of over 16 cells measures that proof. If it is too large, the record is cancelled first, and the cells are given up 16 at a time. A repeat goes on with that | `a_rival_cannot_keep_a_long_appointment_from_being_cancelled` |
| One cell at no door, in the year 8999, refused every change between slots of 30 and 20 minutes | Any cell with an id counted as an appointment | Only a booked record counts, at a door of the old plan or the new, and the refusal names it. A door that is added later is checked then | `a_rivals_cell_at_no_door_does_not_fix_the_slot_length_for_good`, `an_appointment_at_no_door_holds_up_a_slot_length_only_until_its_door_is_left_out` |

**Wrong guesses.** To try the whole cancellation first would store "too large" under its request key for good. To refuse what might not fit would refuse every long appointment.

**The cost.** Cancelling over 16 cells takes one more read. A change of slot length that strands is refused for that too.

**What it does not do.** A true appointment holds the slot length until it ends, or until its door is renamed.

**What was tried against it.** A cancellation was cut short, and its broker and a rival booked the cells that were free by then. The repeat freed the rest and no others:
`a_cancellation_that_was_cut_short_goes_on_and_frees_no_cell_that_has_been_booked_since`. Until someone cancels again, under any key or none, the rest stay held.

## A rival kept a long appointment from being moved

**How it showed.** With the same crowd of keys, a move to a free time was "larger than 768 KiB".

**The cause.** The move must prove who holds the old cells, and once the crowd is folded into the shard's tree, that proof passes all of it.

**The fix.** A key that is in an unfolded run is proved by that run alone. So a move that finds its old cells crowded first writes them again as they are, 16 at a time, and is then made whole, in one transaction.
If a fold comes between, it writes them again, up to three times. Each of those writes reads its cells, so it brings back none that was given up.
The tests are `a_rival_cannot_keep_a_long_appointment_from_being_moved` and `a_rival_cannot_keep_a_long_appointment_from_being_moved_over_its_old_time_under_a_request_key`.

**A rewrite that came late.** Those writes did not depend on the plan. One that was held up until its appointment had ended, and its door had come back with other cells, was read by the new plan: the past day showed 00:35 as 00:45.
Now each reads the plan, and writes nothing unless that is the one which the move read. The move then begins again, which counts as one of its three times.
The test is `a_crowded_move_that_is_held_up_until_its_door_has_come_back_leaves_the_past_day_as_it_was`. An owner that edits its plan during each of the three has the move refused as too large.

**Not taken.** To give up the old cells afterwards, as a cancellation does. The appointment would hold both times meanwhile, and a move is promised to be whole.

**The cost.** Moving over 16 cells takes one more read. If they are crowded, it takes a transaction for each 16, all at once, and a watch of the facility sees those writes even if the move then fails.

**What is left.** A rival can crowd the free cells of the new time, as it can book them. A long booking or move there is too large: `a_rival_cannot_keep_a_long_appointment_from_a_free_time_by_crowding_that` was expected to fail. That test passes now.
By reading, a rival can also put its crowd in the very runs that have the cells, by writing it again in each block. And cells that have begun are not written again, since a day would then read them by the present plan.

## A move that was refused had written cells

**How it showed.** A colleague changed a crowded appointment while it was being moved. The move got 409, which says that it wrote nothing. It had written all 96 cells again, as a watch of the facility and each cell's `written_at` showed.

**The cause.** Those writes did not depend on the appointment's record, and the move's answer did not depend on them.

**The fix.** Each of them reads the record, and writes nothing once that has changed. A move that is refused after one of them may have been saved is `NotMoved`, which holds the refusal.
Over HTTP that is 200 and `failed`, which says only that the move is not saved.

**Tests.** `a_crowded_move_is_a_conflict_only_if_it_wrote_no_cell` failed before. `a_move_that_may_have_written_cells_has_failed_and_gets_no_status_that_says_it_wrote_nothing` has the gateway's part.

**The cost.** Each such write reads one more key. In that race a program gets `failed`, and Python `Refused`, where the status or the exception told the kind of refusal. The words still do.

**What that broke.** Under a request key the marker stored the bare refusal. So the first call got `failed` and a repeat got 409, or 422 if the move was too large: not the first result, and a status that says that the request wrote nothing.
Now the marker stores `NotMoved`. A stored "too large" cannot say whether cells were written, so under a key that is always `NotMoved`. Only crowds make a move too large.
The test above now compares the repeat with the first answer. It failed before, as did `a_crowded_move_that_is_too_large_ends_the_same_when_it_is_repeated`.
A marker's refusal has one more name for that. By reading, an earlier version that meets it still refuses, and quotes it as it is stored. The command line, Python and the console were only read: each passes on the gateway's or the library's answer.

**What is left.** A call knows only of its own writes. If it is cut off after them, or runs beside another under the same key, that other call may store a bare refusal, which is what every repeat gets.
The writes are still seen, and Python has no exception for a request that wrote and changed nothing. `a_crowded_move_that_is_not_saved_has_written_no_cell` was expected to fail. That test has since been removed.
The writes must be saved before the move is sent, so anything may come between. To say unknown would hide that the move is refused for good, and to do without them would let a rival forbid the move.

## A door that came back was given twice

**How it showed.** A door was left out with an appointment at it, and the slots went from 30 minutes to 5. In that appointment's last ten minutes the door could be added again, and a rival could book its last five.

**The cause.** The check of a door that is added began at the present cell of five minutes. The appointment's last cell is a quarter of an hour long, and had begun before that.

**The fix.** The check begins with the quarter of an hour, and passes over the appointments that have ended. It costs nothing.

**The test** is `a_door_that_comes_back_with_shorter_cells_is_not_given_twice_in_an_appointments_last_quarter_of_an_hour`. It runs in virtual time, and without the fix the rival gets the door.

**What was tried against it.** `no_run_of_edits_gives_a_door_twice_or_changes_what_the_day_shows` takes random steps in virtual time: edits of doors and slots, plans that are deleted and made again, bookings that race them, moves and cancellations.
It holds each answer, each list of what is stranded and the facility's day to a list of the confirmed appointments. Without this fix, 3 seeds of 18 failed, and the test keeps two of those. It chose among appointments by their random ids, so a seed had no one story. It now chooses by place, and seed 15 fails without the fix.

## An appointment at a door that is gone was misread

**How it showed.** After its door was left out and the slots went from 5 minutes to 30, an appointment was missing from the owner's day and from the edit's list of what it strands. After a change the other way, one was shown as several short ones.

**The cause.** Cells were read by the plan's length, which may change while appointments are to come at a door that the plan lacks.

**The fix.** At such a door, an appointment's record says how long its cells are.
The test is `an_appointment_at_a_door_that_is_gone_is_shown_as_it_was_booked_after_the_slot_length_changes`.

**The cost.** One more read, for a day that has cells at a door that is gone.

## A past day was misread at a door that came back

**How it showed.** That door came back once its appointment was over. One of 30 minutes was then shown as two of 5, and one of 5 not at all. A plan that was deleted and made again with other cells had the same cause.

**The cause.** At its own doors, the plan said how long every cell was.

**The fix.** The record also gives the length of a cell that has begun and is no newer than the plan. A record is only its holder's word, so at the plan's doors it is not believed if it would claim time to come that the cell does not keep from others. For cells that overlap, see [below](#a-rivals-write-hid-a-past-appointment).
An edit reads the present cells in the same way, and names no appointment as stranded that has ended.
The tests are `a_past_day_is_shown_as_it_was_booked_at_a_door_that_has_come_back_with_other_cells`, `a_rivals_false_record_does_not_show_it_at_a_door_that_another_held` and the random one above.

**The cost.** A day reads the record of each appointment that has begun and was booked before the plan's last edit.

## An appointment that was moved while its day was read was left out

**How it showed.** In a reading of the listing. An appointment of five minutes was stranded at a door that was gone, and the slots had since become 30 minutes. It was moved while the facility's day was being read. The day had it at neither place.

**The cause.** The cells were of one height, and the record that tells their length was of a later one, with the length of the new cells. The old cell was off that grid, and was dropped.

**The fix.** A record that is later than the cells is read again at their height. If keepers no longer hold that, the cell is kept, and its holding is marked `disputed`. To fail instead would let a rival that keeps rewriting its records end every slow listing.

**The test.** `a_day_shows_a_stranded_appointment_that_is_moved_to_cells_of_another_length_while_the_day_is_read`, for both changes of length and for a height that is gone.

**The cost.** One more round trip for each 256 such records that change during a listing.

**What was tried against it.** Its test fails without it. A record that was *deleted* or spoilt during the listing still took the appointment out of the day, since only a sound record was seen to be later. Any row that is later
now counts: `a_day_shows_a_stranded_appointment_whose_record_is_deleted_while_the_day_is_read`. By reading, `free` reads no record, and a rival that rewrites its records can make only its own holdings `disputed`, and at most doubles the read.
Its siblings were in [a broker's own list, and in an edit's](stranded-unnamed.md#answers-that-joined-two-heights).

## A rival's records kept a day from a slow link

**How it showed.** A rival wrote 1,000 cells at doors that the plan lacks, each with an id of its own. On a link that was as slow as if each had a record of 16 KiB, `free` failed, and so by the same read would `day`.

**The cause.** Both asked for all of those records at once, under one deadline, and kept them whole. The owner's day did the same with the loads.

**The fix.** `free` reads only the cells to come, whose length the plan tells, and no record. `day` reads records and loads 256 at a time, and keeps only the length of each record.
The test is `a_rival_that_gives_each_of_many_cells_a_record_does_not_keep_a_day_from_a_slow_link`. The random test now holds `free` to its list too.

**The cost.** One more round trip for each 256 records or loads, in a broker's own lists too. A day still takes as long as a rival's rows take to fetch.

## A rival's write hid a past appointment

**How it showed.** A rival wrote to a free key within a past appointment, at a door that had come back with other cells. The day showed the rival as the holder, and the appointment in pieces or not at all. At a door that was gone, such a write split an appointment.

**The cause.** Where two cells overlapped, both were read by the present plan's length.

**Wrong guesses.** To believe the older cell, or the newer. Take a cell at 00:35 whose record says 5 minutes, and a later one at 00:30 whose record says 15. The first may be true and the second a rival's. Or the first may be a rival's, and the second a true booking under slots of 15.
To refuse the day where the truth cannot be had would let a rival end every day of a restored facility.

**The fix.** The plan's proved history names the block of the plan under which the later cell was written. An honest cell's plan has its door and its length, and was saved before the cell began.
No plan gives a door other cells until its appointments have ended, so a cell that was written across a true appointment fails that check. So the later cell is true just if it passes.
A false short cell is left out, and a false long one is shown for the five minutes that its key names.

If that plan was imported, or its block cannot be had, or the listing has spent 5 seconds on such blocks or fetched 32, both holdings are shown whole and marked `disputed`.

**Tests.** `a_rivals_write_within_a_past_appointment_does_not_hide_it_at_a_door_that_has_come_back`. Against it: `a_rivals_cell_of_the_other_length_hides_no_appointment_whenever_it_is_written`,
`a_rivals_write_hides_no_appointment_after_the_plan_is_made_anew_or_changed_there_and_back`, `cells_that_overlap_are_both_shown_as_disputed_if_their_plan_is_not_had`. The last meets the bound. None stages an import.

**What that broke at first.** A block that is gone takes a client's whole patience to give up on. So where an old plan's block was lost, one planted overlap held up every listing of that day for up to a minute.
Hence the 5 seconds: `a_rivals_overlap_does_not_hold_up_a_day_whose_old_plan_is_in_a_block_that_no_one_gives`.

**The cost.** None unless cells overlap, which honest ones never do. Then a history, and a block for each plan in question, which a rival can make each listing of a day wait up to 5 seconds for if it is gone. A holding has one more field. Where the plan cannot be had, a rival's false record makes a true appointment show as disputed.
