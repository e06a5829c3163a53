# An import showed the firm's rates to a rival

**Found by** importing a transport system's export of 17 columns. The facility's owner, a rival broker, read `Customer Rate` and `Carrier Pay`, and no later edit could take them out of the history.

**Cause.** Every column that was not a field went into the details, which are sealed to the owner too.

**Fix.** A column is shared only if `share` names it, and each answer lists those that are left out. The command line always sends that field, so a gateway of 0.2.0 refuses the request and shares nothing.

**Old sheets.** Their appointments have every column, and their request keys have digests of every column. So a row is compared with an appointment without the columns that are left out, and its marker and its id are still named by 0.2.0's reading.
Only keyed digests of that reading are stored. The price is that `share` is no part of a keyed batch's identity.

**A trap.** An export may have a line for each order of one load. Those lines now ask for the same appointment, so the first is booked and the others are refused, unless they have a door already.
A refused line must not claim the twin that its id points to: once the sheet is sorted otherwise, the first line would book a second door.

**Not chosen.** A list of columns that look like money would miss the next export's heading. A warning comes after the rival has the rates.

**Tests.** The first three in `tests/test_sheets.py`, which fail on 0.2.0, and `a_row_is_marked_as_release_0_2_0_read_it`.
