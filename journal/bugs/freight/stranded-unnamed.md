# Appointments that were stranded, and not named

| how it showed | the cause | the fix | the test |
| --- | --- | --- | --- |
| An edit with `strand` answered that it had stranded no one, and a resized run that it had no bookings | The listing after the write had failed, and an empty list stood in for it | The answer is "unknown", and says that the edit is saved and what could not be listed. The same edit, sent again, gives the list | `an_edit_that_strands_an_appointment_does_not_answer_that_it_stranded_none` |
| "Save, and strand them" stranded one who had booked after the owner was asked | The console dropped the answer's list | It shows the list, and the button goes when the form is changed | `test_only_those_named_are_stranded` |
| An appointment whose cells had been deleted, and booked by a rival, was shown as booked | A record was held to the plan, and never to its cells | The cells of appointments to come are read at the record's height, and one that lacks any is `stranded` | `test_a_door_that_is_lost_is_not_shown_as_booked` |

To list inside the transaction would make the edit depend on the whole folder, and `strand` is the owner's way past a rival who keeps writing there. A list made before it would miss a booking that races it.

**The cost.** A listing or a look-up of appointments to come takes one more round trip, with a key for each cell. A booking takes none.

**What was tried against it.** The cells were read at exactly the records' height, which keepers hold for 64 blocks, and with no second try. So on a busy log a slow listing or look-up would fail, where
it had not before. Each record is now read again with its cells, at any later height, and one that has changed meanwhile is not called lost:
`a_list_of_appointments_outlasts_its_height_and_takes_no_move_for_a_lost_door`. The folders of a listing's days must still be read at one height.

## An appointment that had begun

**How it showed.** An edit closed an hour that was over, and was saved without `strand`. An appointment that had begun before that hour was then shown as stranded, and as "MUST BE MOVED" in its calendar.

**The cause.** An edit is held to the cells to come, and a listing held all of an appointment to the plan.

**The fix.** A listing judges what is left of an appointment, as an edit does. It costs nothing. The test is `an_appointment_that_has_begun_is_not_stranded_by_a_closure_that_is_over`.

**Its sibling.** An edit named such an appointment by the present quarter of an hour, and by the minutes that were left. If it strands one that has begun, it now lists the last day's cells too, and gives the true start
and length: `an_edit_names_an_appointment_that_has_begun_by_its_own_start`.

## Answers that joined two heights

These were found by reading, and each test failed before its fix.

| how it showed | the cause | the fix | the test |
| --- | --- | --- | --- |
| An appointment was moved to another door, and its old door was then left out. A list that was being read showed it as stranded, which it never was. A change of time zone could likewise move it out of a list that was "proved complete" | The records were of the list's height, and the plans of a later one | A plan that has been written since is read again at that height | `a_list_of_appointments_is_held_to_the_plans_of_its_own_height` |
| A list called a door lost that was held at its height, and could miss one that was lost then | So were the cells | The same | `an_appointment_is_held_to_the_cells_of_its_own_height` |
| An edit with `strand`, sent again under its key, named as stranded a booking that a later plan had allowed | The present cells were held to the edit's own plan | The cells are read with the plan of their height, and a later booking that this allows is left out | `an_edit_that_is_sent_again_does_not_call_stranded_what_a_later_plan_allows` |

**The cost.** One more round trip if a plan or a cell changes during a list or a look-up, and one more for an edit with `strand`. A list, a look-up or a calendar that takes over 64 blocks also takes a history and a block for each
plan that was written meanwhile. If cells or records were, it is answered as before, by the cells of a later height. An edit that is sent again once its facility has no usable plan is "unknown".

**What the third fix broke at first.** It left out all that the present plan allowed. So once a later edit had put a door back, the first edit, sent again under its key, no longer named what it had stranded there.
The outside check found that, in `freight-4` with seed 9303. What was booked before the edit is now kept: `an_edit_that_is_sent_again_names_what_it_stranded_though_a_later_plan_allows_that` fails without that.

**What was read and found sound.** A day's and `free`'s plan and cells, a run and its pallets, the lists of facilities and runs, an appointment's history, the holders in a "taken", and the command line's pages of a list and of a history.
Loads and brokers' names are read at later heights, but do not change.

### A rival's plan had a slow list refused

**How it showed.** At first, a list or a look-up that took over 64 blocks was refused if one of its plans had been written meanwhile. Blocks are dated at least 200 ms apart, so that is about 13 s on a busy log.
The facility's owner could keep the log busy by rewriting that very plan, and one such plan refused the list of every facility.

**The fix.** Such a plan is taken from the block that its proved history names, which needs no keeper to hold the height. The test is `a_rival_that_keeps_rewriting_its_plan_cannot_have_a_slow_look_up_refused`,
and `a_list_of_appointments_is_held_to_the_plans_of_its_own_height` no longer allows a refusal. Both fail without it.

**What was tried.** On a real peer, a plan was edited between a list's folders and its plans: just after an import, just after a recovery, 80 blocks before the list went on with a plan from before that recovery, and
with the only keeper killed and restarted. Each list was right for its own height. So was one that named `min_height=1`, after the import and after the recovery.
By reading, a plan that was deleted or not yet made at that height is no plan, the last of a block's writes counts, and a history that is cut short or older than that height is refused.

**What is left.** An imported plan is in no block, [as with any imported row](../storage/recent-heights.md). So its first edit refuses a slow list that spans it: `a_slow_list_of_appointments_outlasts_the_first_edit_of_an_imported_plan`.
By reading, so does the first edit of a plan whose block is gone. The next list has a plan from a recent block, so an owner can do this only once with each. A later plan in its place would bring back the wrong answer.

## A repeat's list

After the fix for a door that is put back, `freight-4` passed with seed 9303, whose record had that case again. 22 stories were then told by hand to this program and to a584d2d's, and every first answer was the same.
But a repeat's `stranded` is worked out from the present cells, and not stored. It leaves out what has since been cancelled or moved, or has had all of its cells written again at a door that is back.
It names a later booking that a later edit has stranded, and spells a door as the present plan does. `an_edit_that_is_sent_again_names_the_same_appointments_though_one_has_been_cancelled` was expected to fail. That test passes now.
No fix was built. The list has no bound, so it does not fit in a request key's row, and keepers do not hold the cells of an old height.
