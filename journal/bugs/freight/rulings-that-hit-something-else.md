# Rulings and evictions that hit something else

**Found by** separate tests of the console and of claims, a check of clients' records, and a reading of the documents.

| how it showed | cause | fix |
| --- | --- | --- |
| A stale Decline evicted a booking that a colleague had approved. A stale Approve erased an arrival | A ruling named a state, and not the revision that its author had seen | A ruling takes `replaces`, as a move does. Without it, a request key's digest is as before |
| A rival's booking turned a departed firm's completed visit into an eviction, and left half of its appointment across midnight | Seats let a third party only sweep a whole page, and a story took that for the owner's eviction | `swept::settle`: a sweep of a departed holder that has no ruling spares what was marked or over, and ends any other appointment in all its pages. Such a firm's request cannot be approved |
| `evict-all` ended an extended appointment in two blocks, and its record kept only the extension | A transaction was cut after 512 claims, in order of position | Claims are grouped by id, and the cut falls between ids |

Which claims stand has not changed. Every sweep spares the record of a visit that is completed or over. Sparing every marked visit was rejected, since an owner could then take a door in silence by marking it first.

**Tests.** `freight::rulings`, and `full_pages::an_eviction_of_several_transactions_ends_an_extended_appointment_in_one`.

**Cost.** A story in a swept page asks whether its holder is still a member, which takes no read for a broker with stake.

An expelled firm also [kept its doors](expelled-firm-kept-its-doors.md) beside an inherited booking.
