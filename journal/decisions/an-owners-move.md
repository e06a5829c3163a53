# An owner's move

An owner could only evict a visitor, who then had to book again under a new id. From protocol version 4 it can [move one](../../docs/reference/visits.md).

## The design

One transaction, which the owner signs, takes the new time, releases the old, and has two more rows:

- **A gift** (`Change::Give`) makes the take the holder's. It names a claim that the holder once signed at that facility, so an owner cannot give to a stranger.
- **A link**, which is a plain note beside the old claim, names the pages of the new time.

Seats cannot tell whether a gift replaces anything. So readers follow links forward from the holder's own claims, and count a gift only if it leaves the appointment one stretch at one door, and neither revives it nor puts it in the past. Any other gift only blocks its door.

A mark frees time by `Edit::Vacate`, which leaves the claim live. A release would have ended the claim, and with it the place for later marks.

## Why it differs from the first design

That filed gifts under their owner, so every list, search and index of a holder would have scanned each owner that it had ever visited. A gift's copy is now filed among the holder's own, by day, so those find it on its new day with the reads that they already make.
The proof of an earlier claim is what limits who can write there. A limit on the distance of a move would also have bounded the scans, but would have refused honest moves.

A receipt says that the owner gave the time, and does not carry the chain of links, which may span 32 days' pages.

## What is left

- A modified owner that a broker has once visited can add gifts to that broker's range without end, which slows its lists of those days everywhere. The broker cannot release them. Filing gifts under their owner would fix that, at the price above.
- Such gifts count against the holder's reserve of rows in a page, so about 8,192 stop its confirmations there.
- Readers fetch only the first 16,384 gifts of a page, so a modified owner can hide a link behind that many. The holder's own later moves are filed, and are still found.
- To correct the arrival of a completed visit, the owner marks it `arrived` again, which is refused once its freed time has been booked.
- Taking freed time anew looks to the facility's day like accepting the present plan, while the history keeps an earlier stranding. That was found by reading.
- The outside checkers know neither gifts nor vacated time.
