# Sheets and trips that booked twice

Found by a design review, and by separate tests of freight, of clients' records and of a user's week.

A sheet that was run again took second doors after a corrected cell, another case, a change of time zone, a new sealing key, eight cancellations or a bulk eviction. Two rows could share one appointment.
A trip with no key always booked again, and a single booking could be answered with a stranded twin. Under a request key, a batch took any rows, and forgot that a facility had been missing.

A row was known by its resolved instant, its exact spelling and eight ids under the present sealing key. A batch had no marker of its own.

`ops/booking/twin.rs` is now the one rule for single bookings, rows and stops. It goes by an appointment's first and newest revisions, and matches a request's parts to appointments one to one. Ids only break ties.
`ops/batch/key.rs` stores a digest of the rows, and the time zone by which each facility's rows were first read.

The first idea was to name a row's marker by the row as typed. A gateway of release 9647447a would not find that marker, so each row would need two. Keeping the zone leaves rows' markers as they were.
For a batch that 9647447a booked, the facility's earlier zones are tried until one leads to a marker. A gateway that still runs 9647447a reads rows by the present zone, as it always did.

A dry run waited for a proof of freshness at each clash, and no longer does. A sheet's rows are counted, and its header checked in one pass, before anything is copied. The order that `offset` counts by no longer depends on the log.

Tests: `crates/client/tests/federation/twins.rs`.

Cost: a keyed batch takes one more transaction first, and then one for each facility with local times. A trip with no key waits for a proof of freshness.
A booking with no key also reads its broker's ended appointments with the same start, and a row reads all that overlap it.
