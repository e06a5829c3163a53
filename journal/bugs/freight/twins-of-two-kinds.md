# Two kinds of request raced, and one load got two doors

**Found by** a separate check of a record against every promise, and by a separate attempt to break the fixes of batches and ids.

**How it showed.** One load was sent twice at once: as a booking and a trip, by the console and TypeScript, or in two cases. In turn each pair got one door, and together up to 12 pairs of 12 got two.
A sheet's row for `L1` also booked beside the console's `L-1`.

**Cause.** Three devices kept twins apart, and they did not meet. Requests with no key collided on an id that is made from the exact spelling, generated keys on a lock of their request, and the console and sheets on a lock of the load.
Only the guard on the firm's own rows spanned them. That is dropped after a lost race, and a trip never had it. And a row did take the load's lock, but then checked by another rule of what one load is.

**Fix.** Every booking, stop and row that anything but its own key could make a repeat takes the lock of its request: `exclude_twins`. A row is held to the appointments whose loads have its letters and digits.

**Tests.** `one_stop_that_any_two_kinds_of_request_race_for_gets_one_door` and `a_row_books_no_second_door_for_a_load_that_is_punctuated_otherwise`.

**Wrong guesses,** which a separate attempt to break the fix showed. The lock was named by the door and the length too, so twins that left one out still raced: `trips_that_race_get_one_door_though_only_one_names_it`.
And letters and digits at first decided what is a twin as well, so a load `1-23` was told of an appointment that had been edited to carry `12-3`: `an_appointment_that_now_carries_a_load_with_the_same_digits_is_no_twin`.

**Cost.** Requests with no key for one load, details and start go one to a block. One more row for a booking with no key, a stop, a sheet's row and a console's booking. A booking under its caller's own key is unchanged. Loads `A-11` and `A1-1` at one facility and time must be in one sheet, or be booked singly.

**Not chosen.** The load's lock for all would also part requests whose windows begin at different times, which are not identical and may still both be saved. But a program that books many times under one load's name would then get one booking a block.
