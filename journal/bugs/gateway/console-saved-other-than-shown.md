# The console saved something other than what its form showed

**Who found it.** A separate test of the console, in Chromium on four real peers.

**How it showed.** Enter erased a booking's notes after a lost race. A click on another cell turned a hold of 90 minutes into a firm booking of 60. "Book it all the same" booked a stop that had been removed.
A trip's pallets went on the run of the day on screen, or were left out if no trailer was chosen. A change of time zone moved a closure by an hour.

**The cause.** `beforeinput` also fires for Enter, which was taken for typing over the load. A new cell's form was given only the load and the notes. The trip's button kept the request that had been made before the
warning. The run's day was set once. A closure that was not edited was sent with the old zone's offset.

**The fix.** Every button that writes, a confirmation too, validates and reads its form when it is pressed. Removing a row counts as an edit (`edited` in `dom.js`), and so withdraws a question about the old form.
One `draft` carries all of a booking form's choices to the next cell. The run follows the first stop's day until one is chosen, the result names it, and pallets require a trailer. Under a new zone a closure is sent as its fields show it.

**Tests.** `test_another_cell_and_enter_keep_the_notes_and_every_choice`, `test_a_trip_has_the_stops_that_are_left_and_pallets_on_their_day`, `test_a_new_zone_keeps_a_closures_hours`.

**The cost.** A trip that is insisted on looks for the load's other appointments a second time.
