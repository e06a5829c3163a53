# A declined request was called evicted

**Who found it.** A separate test of the recent fixes to typed input and the console.

**How it showed.** Its tag said “Evicted”, and every client was told that the owner “has taken door 1 back”.

**The cause.** Only a reader that had seen the revision before could tell the two apart.

**The fix.** The appointment's replay notes that it was a request, and `stranded` says that the owner has declined it. The console's tag, notices, news and history all go by that. The state is still `evicted`, which programs rely on.

**Tests.** `test_a_page_that_never_saw_a_request_calls_it_declined`.

**The cost.** A declined request's earlier states are replayed when it is listed.
