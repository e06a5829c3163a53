# TypeScript's `follow` could not be stopped, and went deaf

**Found by** a separate test of the clients.

**How it showed.** Once a stream had been open for about 20 s, `abort()` did not end its loop, and after `break` the program did not exit. A connection that a NAT had forgotten was given up after Node's own 300 s, and not after `silenceMs`. An eviction went untold meanwhile.

**Cause.** The signal went into a `Request` that nothing kept. Node.js follows a request's signal by a weak reference, so the first garbage collection cut the connection off from that signal.

**Fix.** The stream cancels its own reader when the signal aborts, and does not rely on `fetch` for that.

**Tests.** The three in `clients/typescript/test/collected.test.ts` force a collection. Each times out without the fix.

**Cost.** None.

**A wrong guess.** The existing tests of `signal` and `silenceMs` were taken to cover this. They end before any collection has run.
