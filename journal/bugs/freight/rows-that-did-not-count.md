# Certified rows that readers did not count

**Found by** a separate test of claims and appointments on real peers.

**How it showed.** One broker held 6,000 slots on one UTC day, and confirmed and cancelled 5,200. Its next confirmation was certified and answered `done`, but the hold lapsed and a rival booked the door.
Cancellations, moves to another day, and an owner's marks of its own appointments were lost in the same way. After two bulk evictions a new booking was missing from its holder's list. Under a daily limit, a full day also closed the next.

**Cause.** Readers count 16,384 rows for each page, holder and signer. Seats hold no rows, and certify more. Each kind of write had its own check of room, or none:
bookings kept one spare row for a claim though a hold needs two, confirmations and cancellations checked nothing, marks checked the wrong party, and bookings checked every page that they had read.
The holder's list and the owner's search for swept claims applied the count without the evictions that restart it.

**Fix.** `Sheet::room_for` is the one rule, and `PagesRead::admit` applies it to the pages that a transaction writes. Notes of strandings, which are skipped and not refused, use the rule's first condition.
Each signer keeps a row in reserve for every claim that is live or may yet be made. Seats admit 2,048 of a signer's rows within a window, so a write with that much slack needs no guard.
Any other conflicts with the signer's other rows, which makes the count exact. [claims.md](../../../docs/reference/claims.md#limits) has the numbers.
If a hoard has more claims than the owner has rows, `evict-all` now sweeps the page. It used to leave the rest standing.

**Rejected.** Charging three rows for every claim would have cut plain bookings from 6,144 a day to 5,120. Guarding every write would commit one booking a block.

**Tests.** `full_pages` in the client's federation tests. `evicting::an_eviction_on_a_day_with_no_room_for_the_owners_rows_sweeps_the_day` replaces a test that expected two claims to remain.

**Cost.** A broker can have 4,096 unconfirmed holds on one day of one facility, not 6,144. A page's last 2,048 rows commit one transaction a block. A forced sweep frees the doors of the hoarder's marked visits of that day. Those that are completed or over keep their record, and the others are told as evicted. A first version evicted completed visits too, which a second reading caught.

Beside an inherited booking such a hoard could still outlast the owner's rows, until [version 3 made sweeps count there](expelled-firm-kept-its-doors.md).
