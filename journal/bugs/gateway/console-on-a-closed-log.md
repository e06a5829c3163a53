# The console called a closed log live

**Found by** a separate test, as a lead, which the test below confirmed.

**How it showed.** After a resolution had closed the log, the console said "Live" and offered writes, which were all denied. No page mentioned the closing.

**Cause.** A closed log still makes blocks, and the console never looked at `closed_at` in the status.

**Fix.** The console says "Closed", gives the reason above every page, and turns its write buttons off, as in a stall. It still reads.

**Test.** `test_a_closed_log_is_not_live_and_offers_no_write`.

**Cost.** As in a stall, a request that was set aside cannot be sent again from its notice.
