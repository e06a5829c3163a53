# A used link left a browser signed in as the owner

**Who found it.** A separate test of the console, in Chromium on four real peers.

**How it showed.** A kiosk's link that had been used opened the owner's console, with no message. A gate's token that signed in after an eviction's answer was lost had that write forgotten.

**The cause.** Any refused code was taken for a second opening of the browser's own link. The 403 for the new token was taken for the write's result.

**The fix.** The browser remembers the spent code that signed it in, and any other refused code signs it out. A 403 under another scope than the write began with leaves the write unconfirmed.

**Tests.** `test_a_used_link_does_not_leave_the_last_user_signed_in`, `test_a_gate_that_may_not_ask_does_not_settle_a_lost_eviction`.

**The cost.** An older link of one's own signs the browser out too.
