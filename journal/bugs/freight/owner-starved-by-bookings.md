# Steady bookings kept an owner from editing its plan

**Found by** a separate test of freight and a separate stress test, both on real peers.

**How it showed.** With round trips of 70 ms and ten honest bookings a second, a closure conflicted until its deadline, even for a day that no one booked.

**Cause.** An edit that must strand nothing depended on the facility's whole folder, so it needed a few blocks with no row there. A change of a run's size needed the same of its page.
A ruling needed it of its claim, so a holder could put off its own eviction with a note in each block. `evict-all` of another broker already stopped following the holder, and a bar depends on nothing that visitors write.

**Fix.** An edit whose only narrowing is new closures guards just their pages, up to 255 of them. That works under version 2.
From version 3 on, an edit, a resizing, a ruling or an eviction of the owner's own appointments that has failed three times [pauses the resource](../../../docs/reference/claims.md#amendments-and-guards), and tries again.
The request keeps all of its guards, so a pause that fails or lapses costs time, and cannot strand anything.

**Rejected.**

- To save the plan unguarded, and take it back if a booking raced. That booking is stranded for good if the gateway dies in between.
- A notice in the plan, which clients obey. It changes the plan's `version` though the edit may be refused, and binds no modified client.
- A guard against takes of certain lanes and minutes. Seats index takes by page, and new hours bear on every page.

**Tests.** `busy` in the client's federation tests, where a rival overtakes each of the owner's transactions. `outside/run busy-facility` runs on real peers.

**Cost.** Bookings, confirmations and cancellations at that resource wait through a pause, so a hold in its last seconds may lapse. If the owner's gateway dies, the wait is up to 8 s.
Seats hash and look up one more mark for each take, and for each visitor's amendment. That was not timed. A closure reads the facility's pages once more after it commits.

## What is left

Until a log switches to version 3, steady bookings still starve a closure of the days that they book, and a change of doors, hours or time zone. `strand=true` avoids that for all but the time zone.
