# An open console stayed the old release's after an upgrade

**Found by** a separate check of clients' records against the promises.

**How it showed.** A console of 9647447a was open over TLS while every peer was upgraded. It said "Live", and sent rulings with no `replaces`, so its stale Decline evicted a booking that a colleague had approved.

**Cause.** A session over TLS outlasts a restart, and a page reloads only when its session ends or its federation or rights change.

**Fix.** A session is stored under a digest of its secret together with the console's files, so a program with another console does not know it. The page gets 401, at which every release's page reloads. That also holds on going back to 9647447a, and `sessions.toml` keeps its format.
A page that waited at its sign-in form has no session to lose. So a page says which edition it is when it signs in, and any other is told to refresh.

**Not chosen.** A page could reload when the status names another build, and keep its session. But 9647447a's page cannot be taught that, so both rules would be needed, and an old page could still write until its next look at the status.

**Test.** `test_no_page_goes_on_after_its_peer_has_another_console`, which changes a comment of the console in a copy of the program.

**Cost.** After an upgrade that changes the console, every browser signs in again, a gate's kiosk too.

## The new page sent the old page's write

A separate attempt to break this fix entered a Decline in the old page as its peer went down. A colleague approved, and at sign-in the new page sent the old body by itself, with no version, and so evicted.
A write that another edition left is now sent again only when the dispatcher asks, like one from another federation. If it is asked for, it still has no version. The test is `test_a_write_that_was_left_behind_is_sent_on_only_when_asked`.
