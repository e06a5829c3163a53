# A repeat that wrote again

**How it showed.** In Rust, a body under a request key called `Tx::put` before it first awaited. The request was saved, the slot was released, and a rival
booked it. The same call was made again. It answered with the first result, as a repeat, and also committed its write over the rival's booking.

**The cause.** `Request::once` called the body to get its future, and only then read the marker. `Tx::put` is not async, so the write was in the draft already, and was signed.

**The fix.** The body is called only once the marker has been found empty. We did not clear the draft instead, since a body may have other effects too.

**The test.** In `client`, `a_repeat_writes_nothing_though_its_body_writes_before_it_awaits`. The fix costs nothing.

**Tried against it,** by reading: a body that writes and then refuses has its writes and choices withdrawn, and every attempt reads the marker first, also the one that stores a refusal.
