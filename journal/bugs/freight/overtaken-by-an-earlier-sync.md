# A sync exited with 0, and an earlier one then changed its stops

**Found by** a separate test of a working week by the guides.

**How it showed.** A sync that cancelled 3,000 stops met a stall, and exited with 4. The next had the loads reinstated, said `already` with a door for each, and exited with 0. The first one's cancellations were saved after that. With no fault, a sync that was killed booked up to 534 stops that the next had called cancelled.

**Cause.** A stop that matches writes nothing, so nothing conflicted with the transaction in flight.

**Fix.** A handle's requests take turns at each stop, and one that follows an undecided transaction or a restart first fences it. [The decision](../../decisions/one-order-for-a-stop.md) has the options and the cost.

**Test.** `freight::stop_order`, in `crates/harborline/tests/federation`, holds a request's transactions on the line until the next request has been answered.
