# Enrolled keys were told that they were revoked

**How it showed.** `power-cuts-4` with seed 8405, on c641dc02. About a second after all four peers had started again, one client ended 70 reads and bookings as `denied`: "this signing key may not write or read, since it is revoked or was never enrolled".
Nothing was lost, but a program takes that answer as final. With `kill -9` of every peer under `bench`, `refused_reads_total` rose in one restart of eight.

**The cause.** A seat checks its WAL's snapshot in a job, so a member has no registry for a moment after it starts. It then judged readers as a peer outside the pool does, and answered `NotEnrolled` to a link with no proof of enrolment.
Clients show members no proof, and believe a majority of them once a query is 2 s old. These queries had waited through the outage, so the first refusals were enough.
Such a member also answered `NotHeld` when it was asked for a key's row of the registry. Absence from the registry cannot be proved, so a client reads that as "not enrolled" too.

**The fix.** A member with no registry cannot know, and answers `Behind` in both places. Clients already wait that out.

**What lost.** We first meant to have clients believe only the registry, and not a refusal. That would have moved the same mistake to the second answer. A longer wait in the client would only have made it rarer.

**What was tried against it.** A client waits out `Behind` or `Busy` for only 5 s once any member has said `NotHeld`. So one liar, or one former member, could still disown a key while the others started.
If most members cannot tell, a question about a key now ends as stale.
