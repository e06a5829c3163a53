# No bulk eviction counted beside an inherited booking

**Found by** a reading of the documents, and of the fix for rows that did not count.

**How it showed.** On a UTC day with an inherited booking, an expelled firm's doors were still `taken`. A hoard there could also outlast the rows with which its owner could release it.

**Cause.** Keepers skip the rows before a bulk eviction, and those may include a holder's release of its inherited booking. Version 2 therefore voids every bulk eviction in such a page.

**Fix.** A bulk eviction that version 3 wrote counts there, and spares inherited claims. The row itself names its version, so an earlier one stays void after a switch or a restore.
It starts no new count in that page. The rows that count are thus the same as under version 2, and readers and receipts already fetch those.

**Rejected.** "A release of a whole live claim always counts." Keepers cut a flood by rows' names, and cannot tell such a release from rubbish, so a reader's work would have no bound. A bulk eviction that always counts ends any hoard too.
A new count after each eviction would let a second eviction hide a release of an inherited booking, whose door would then have two holders.

**Tests.** `an_expelled_firms_doors_are_free_beside_an_inherited_booking_which_stays_as_it_was`, and `beside_an_inherited_claim_a_bulk_eviction_counts_by_the_version_that_wrote_it`.

**Cost.** A broker that has used up its rows in such a page does not get them back. An expelled firm's own inherited bookings stay, as before.

## The board overstated what stayed

A separate test of that fix on real peers found it. A move had lengthened an inherited booking from 60 to 120 minutes, and its firm was expelled. The board showed all 120, though a rival could book the second hour.
The board joined claims into stretches first, and kept any stretch with an inherited claim. It now leaves out claims first, by the function that `free` uses. That costs nothing.
The test is `the_board_shows_only_the_inherited_part_of_an_expelled_firms_lengthened_booking`.
