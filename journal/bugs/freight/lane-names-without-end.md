# An owner's lane names blinded its visitors

**Found by** a separate test of the guards.

**How it showed.** An owner wrote 94 MB of names for lanes that had names. At 20 Mbit/s, a broker with one appointment there had no list or calendar, and could not cancel.

**Cause.** Any row of names may name a new lane, so readers fetched them all.

**Fix.** From version 3 on, seats write eight names to a row, under keys of the form that keepers already know how to cut short. Only the first 2,048 of those rows count, which is under a megabyte of names.
An honest owner's row names at least one of the 2,048 lanes, so all of its rows count. The key tells a row's version, and every row of version 2 still counts.

**Rejected.** To count the first 2,048 names in rows of any size would need a new rule in keepers and proofs. To count 2,048 whole rows would leave 27 MB.

**Test.** `namings_that_name_no_lane_are_not_fetched`.

**Cost.** A new facility of 60 doors has eight rows of names, not one. Rubbish that was written under version 2 is still fetched.
