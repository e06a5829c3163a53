# An edit that undid a colleague's

**How it showed.** Ann opened a facility's editor. Bob closed a door and was told "Saved". Ann changed the name and was told "Saved", and the closure was gone. In the same way a move cut a
colleague's longer appointment back, "Offer a trailer" resized a run that existed, and "Add a facility" replaced one that had just been made.

**The cause.** A form sends back all that it read, and no request could say what that was. Looking again just before the save, as "Add a facility" did, only narrows the gap.

**The fix** is one rule, in `freight/src/version.rs`: an edit names the version that it `replaces`, and its transaction is refused if that has changed. A plan's or a run's version is the
height of its row, so nothing new is stored. An appointment's is its `sequence`. [After a recovery or a restore, both are digests](../recovery/watches-from-lost-heights.md#what-an-edit-replaces). HTTP, the command line and Python all take it, and the console always sends it. The form of a move also
gives way to the appointment's panel when a colleague changes it. What an edit replaces is part of what its request key knows it by, and a repeat is answered before the check, so it is
never refused for its own change.

**Tests.** `freight::versions`, which also races three edits of one version. In the browser, `test_an_edit_keeps_a_colleagues_closure`, `test_a_move_keeps_a_colleagues_new_length`,
`test_an_offer_does_not_resize_a_colleagues_run` and `test_an_added_facility_replaces_no_colleagues`.

**The cost.** No round trip and no key, since each edit read that row already. A dispatcher whose edit is refused types it again. A caller that names no version replaces whatever is
there, as before.

**What was tried against it.** A cancellation named no version, so one that was slow, or was sent again, gave up the door that a colleague had moved the load to meanwhile. It now names the
`sequence` too: `test_a_cancellation_keeps_an_appointment_that_a_colleague_has_moved`. By reading, these hold: a change and its reversal raise the version, and two edits in one block conflict
on the row that both read.

The freight recorder found that a resize, sent again under its key, answered with the version of a colleague's later resize, so that an edit which built on that answer undid the colleague's.
An edit's answer now has its own version: `a_repeat_does_not_answer_with_the_version_of_a_colleagues_later_edit`.
