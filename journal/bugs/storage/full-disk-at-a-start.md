# A peer that starts on a full disk exits

**Found by** `every_promise_holds_under_every_kind_of_fault`, in one of three full test runs, on a busy machine. The run's history had no violation.

**How it showed.** A peer's folder was rolled back, and its disk filled while it was starting again. The peer ended with `cannot use .../data: File too large`. A running peer waits for room, and no fault may make a peer end by itself.

**Cause,** by reading. A store whose data is old writes its doubt down as it opens, in `compare`, and `Peer::start` takes any error of that opening for final.

**Open.** No fix has been tried. The start should wait for room, as a running peer does, and still heed a signal to stop. The test is unchanged, and fails whenever a start is slow enough to meet the full disk that follows it 0.6 s later.
