# A sync's dry run differed from its real run

**Found by** separate tests of freight's rules, of the clients and of the limits.

**How it showed.** The dry run refused the extension of a running visit, which the real run made. It showed a barred broker's cancellations and edits, which were denied. It showed 2,500 moves on one day, of which the real run refused about 100 for want of rows. Of 70 stops that each wait for the next it moved 64, and the real run 65. Under a daily limit it refused a row for which another made room.

**Cause.** `foresee_stop` placed a move as if it were a booking, beside lists of the doors that other rows take and give up, and `report` guessed at denials. The real run also tried the rows that fitted nowhere.

**Fix.** Both are deleted. Each change is drafted by `carry_out`, as in its real transaction, and its rows are added to a copy of their pages by the seats' own function. So doors, daily limits and the count of rows all follow from the replay. The answer is made by the real run's function too. A real run sends only what fitted.
A refused row is tried again when time near it comes free, so there is no limit of 64 rounds, and a repeat finds nothing left to do.

The generated days found one more, at seed 31 of 96. A row was refused beside an appointment that another row then adopted, so the repeat booked it. A load's other rows are now looked at again once one of them adopts.

**Options.** To run all of `sync` for each row in turn would need an unsaved copy of every story and row too, and some round trips for each row. So the stop's intent is taken from the first look, which is parallel.

**Cost.** A sync reads the appointments that it changes once more, and replays a page for each move, edit or cancellation on it.

**Test.** `tests/test_stops_generated.py` has each case, and seeded days on which every dry run must equal its real run, and every repeat must change nothing.
