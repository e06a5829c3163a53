# On a slow link, a large listing fails and holds up bookings

Found by a separate test of the core.

**How it showed.** With uplinks of 2 Mbit/s, a listing of 3 MB failed after 30 s through a gateway that did not keep the shard. Its keepers sent 41 MB, and that gateway's bookings took 23 s.

**The cause.** A client counts a query as lost after 2 s, whatever the size of its answer, and cancels nothing (`client/src/ask`). The copies queue before all later answers.

**No fix has been tried.** Ranges of 200 KB bring the same rows in 13 s.
