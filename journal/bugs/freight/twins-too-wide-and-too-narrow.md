# New requests that passed for repeats, and repeats that passed for new

Found by a separate test of [the fixes for repeats](repeats-that-booked-twice.md). The last two rows are from separate tests of clients' records and of freight.

| seen | cause | fix |
| --- | --- | --- |
| A load could not be booked at a time that it had been moved from | A first revision made a twin for any request | Only a row follows its appointment through a move |
| A row was refused since its window spanned the load's other visit | All of the window counted as the row's time | A window is held only to the start that it would get, and to an appointment whose id shows that the same window booked it |
| A corrected row took a second door once its appointment had been moved | Only the newest revision's time was in the way | So is the first's |
| A trip booked its pallets again once its stops were gone | Pallets were looked for only if a stop stood | Pallets that were booked in one transaction with a stop at that time refuse the trip |
| A kiosk's mark, repeated by the office under its key, undid a later mark | A kiosk's keys have names of their own | Each also reads the other's marker in its transaction, and heeds it only if it is of the same request |
| A repeated edit listed fewer stranded appointments after `evict-all` | A page is read without its swept rows | Those are read from the holder's copies |

The first idea for trips was to refuse any whose load has as many pallets on that run. That would refuse a second truck's trip, which release 9647447a books.

Tests: `crates/harborline/tests/federation/freight/twins.rs`. `a_moved_appointment_is_known_however_often_its_request_was_cancelled` had asserted the first bug.

Cost: a keyed ruling reads one more key, and a trip with pallets and no key reads its run's loads.
