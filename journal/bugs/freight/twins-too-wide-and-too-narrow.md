# New requests that passed for repeats, and repeats that passed for new

Found by separate tests of [the fixes for repeats](repeats-that-booked-twice.md), of clients' records and of freight.

| seen | cause | fix |
| --- | --- | --- |
| A load could not be booked at a time that it had been moved from | A first revision made a twin for any request | Only a row follows its appointment through a move |
| A row was refused since its window spanned the load's other visit | All of the window counted as the row's time | A window is held only to the start that it would get, and to an appointment whose id shows that the same window booked it |
| A corrected row took a second door once its appointment had been moved | Only the newest revision's time was in the way | So is the first's |
| A corrected row with a `load_type` and no `minutes` took an overlapping door | Its length was taken for one minute | The plan gives its length |
| After a change of zone, an owner was told `booked` of a time that it did not have | The rule relied on a stranding, and new clocks strand none of an owner's own | A row is refused, and a single booking is made |
| A second run of 365 overlapping windows took 48 s, and rows failed | Each row followed the chain of rivals through the whole sheet | It follows only parts that can get the same twin. Among over 32 parts, those are the twin's maker, or else the ones with the nearest start. The run takes 1 s |
| A trip booked its pallets again once its stops were gone | Pallets were looked for only if a stop stood | Pallets that were booked in one transaction with a stop at that time refuse the trip |
| A kiosk's mark, repeated by the office under its key, undid a later mark | A kiosk's keys have names of their own | Each also reads the other's marker in its transaction, and heeds it only if it is of the same request |
| A repeated edit listed fewer stranded appointments after `evict-all` | A page is read without its swept rows | Those are read from the holder's copies |

The first idea for trips was to refuse any whose load has as many pallets on that run. That would refuse a second truck's trip, which release 9647447a books.

Tests: `crates/harborline/tests/federation/freight/twins.rs`. `a_moved_appointment_is_known_however_often_its_request_was_cancelled` had asserted the first bug.

Cost: a keyed ruling reads one more key, and a trip with pallets and no key reads its run's loads.
Of over 32 rows for one load and facility, one whose appointment lies in a later row's window can be `invalid` and not `already`, if the id does not show which row booked it.
