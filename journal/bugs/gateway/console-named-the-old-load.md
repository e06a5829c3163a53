# The console moved or confirmed one load and named another

**Found by** a separate check of clients' records against the promises. The confirmation was found by looking for the same mistake.

**How it showed.** A colleague changed an appointment's load while its Move form was open. The form kept "Move OLD", moved the appointment, and said "Moved OLD to 14:00", though no such load had a door. "Confirm the hold" said "Confirmed OLD" if the load changed while the request was on its way.

**Cause.** The Move form took each new version as the one to replace while the state, start, length and door were the same, and did not compare the load. A confirmation has no `replaces`, and its result was worded before it was sent.

**Fix.** A new load closes the Move form and shows the appointment, as a new time does. A confirmation's result names the load, time and door that the log has once it is saved. If that read fails, the result names no load.

**Tests.** `test_a_move_form_gives_way_to_a_colleagues_new_load` and `test_a_confirmation_names_the_load_that_it_has_confirmed`.

**Wrong guess.** Cancelling, editing, marking and evicting were suspected too. They send the version that is on screen, and `test_racing_loads_refuse_a_write` passed before the fix.

**Cost.** One more read for each confirmation in the console. A hold that a colleague changes in that instant is still confirmed, and the result shows it as it then is. To refuse it would take a `replaces` on that route.
