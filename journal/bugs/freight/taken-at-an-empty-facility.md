# "Taken" at an empty facility

**Found by** a separate test of a user's day.

**How it showed.** A trip or a sheet gave the only reefer door to a dry load, and refused the frozen one. A wide window took the only start of a narrow one.

**Cause.** All load types ranked alike, and so did all windows.

**Fix.** Bookings choose in order of their window's length and of how many doors the plan gives them. A trip's stop that finds nothing left is then tried first, in up to 32 orders.

**Test.** `offers::no_stop_of_a_trip_…` and `offers::no_row_of_a_batch_…`.

**Cost.** A batch takes a wave for each rank at one facility. A trip with two stops at one facility is decided twice or more, from one read.

**Left.** This is no exhaustive search. A batch is ordered within each call, since the order of `offset` is frozen, so one of the command line's steps of 500 can take a door that a later step needs.
