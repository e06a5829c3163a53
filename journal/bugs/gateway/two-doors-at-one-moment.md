# Two dispatchers booked one load, and neither was told

Found by reading the journal. The console looked for the load's other doors only before it sent a booking, so two dispatchers within a second both saw none.

It now looks again once the booking is saved, and leaves a notice that names both doors. Whichever booking is saved later sees the other.

Test: `test_a_door_that_a_colleague_books_for_the_same_load_at_that_moment_is_told_of`. Cost: three more reads after each booking in the console.
