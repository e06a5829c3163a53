# A keyless repeat named another of its load's appointments

**Found by** the outside check's part `twins`, on seed 7846. A repeated trip booked nothing, but one stop was an appointment that the trip had not made. A rerun showed the same of a single booking with a window. The ids differ in each run, so one of two reruns passed.

**Cause.** Where several appointments fitted a request, the lowest id won.

**Fix.** One whose id shows that this request made it goes first, and then the earliest. A trip prefers twins that one transaction booked, with the pallets that came with them.

**A wrong guess.** Ids were thought to be enough. A trip under a key has random ones, and a single booking that is identical to a stop draws from the same series.

**Test.** `a_repeated_trip_names_its_own_stops_and_pallets_though_others_of_its_load_fit_too`. The checker of `twins` is unchanged.

**Cost.** A repeated trip reads its appointments again for each transaction that could have booked it. A new trip pays nothing.
