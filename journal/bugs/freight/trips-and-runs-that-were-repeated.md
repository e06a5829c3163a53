# A trip was `taken` under a lease, and two repeats told another past

**Found by** a separate record of the clients' requests, on real peers.

| what a user saw | cause | fix |
| --- | --- | --- |
| Under leases, a keyed trip was `taken` for good, though a cancellation had made room before it was sent. 11 of 12 trips were | Its stops were placed in turn on the lease's old view. The refusal guarded only the pages of the stop that failed, and the stale claim that had pushed an earlier stop into its way was in another page | A trip with two stops at one facility reads afresh |
| A repeated trip said that a stranded stop "is booked" | A trip had its own words, which showed only the state | Each part gets the words that a single booking's repeat does |
| A repeated change of a run had the same version, but no bookings, once their holder was evicted | A read of a page leaves out rows that a bulk eviction has swept. A plan's repeat fetched them, and a run's did not | Both call `unsweep` |

**Cost.** Under leases, such a trip waits for one proof of freshness. Without leases nothing changes.

**What is left.** A trip that a bar denies does not name the stop, since the seats' verdict does not say which take it is for. By reading, a run's repeat also leaves out a holder that has since left the federation.

**Tests.** `a_program_that_lags_does_not_store_taken_for_a_trip_whose_stops_fit`, and `tests/test_trips.py`.
