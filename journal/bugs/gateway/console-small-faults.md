# Small faults of the console's forms

**Who found it.** A separate test of the console, in Chromium on four real peers.

**How it showed.** An approved appointment could not be moved. The day's arrows, Esc and a holder's edit discarded typed work. A door's type was not shown if its case differed, a load at a door of the wrong type was told
that nothing was free, and Edit had two fields for notes. A reason of 200 accented letters was refused after it was sent. A typed broker's name was put in lower case, which could bar `bolt` for `Bolt`.
Refusals named the gateway's fields, and the Resolutions card lost a selection every 5 s. Any redraw of a run withdrew the question "Give them back".

**The cause.** The box that gives up an approval was hidden, and only its label was shown again. Only Esc asked, and only about text. The page compared names, and counted lengths, otherwise than the gateway does.

**The fix.** `leavePanel` asks about any changed input, for Esc and for a change of address. A visit's buttons stay while only its load changes. Names are compared without case, and a reason is counted in bytes.
A broker's name is sent as typed, and each bar on a like name is shown under that firm's own spelling, since the page cannot list the brokers.
A refusal is put in the form's words, a card or a booking's line that has not changed is not redrawn, and a door in double quotes may have a comma.

**Tests.** `test_a_question_about_pallets_outlasts_a_rivals_booking`,
`test_a_refusal_names_the_forms_own_field`, `test_a_selection_in_the_resolutions_outlasts_their_next_reading`, `test_the_editor_sends_a_quoted_door_whole_and_says_where_a_removed_door_is_still_named`,
`test_an_approved_appointment_can_be_moved`, `test_typed_work_is_not_discarded_unasked`, `test_a_door_shows_its_type_and_says_which_load_it_cannot_take`, `test_a_bar_is_sent_as_typed_and_shown_under_the_firms_own_name`.

**The cost.** None.
