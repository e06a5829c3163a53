# A ticket of a block that a recovery abandoned is called failed

**How it showed.** A test books, kills all five peers at once, and recovers from two, which have too few pieces of the booking's block. In one run the kill came before a survivor had stored that block's certificate.
The draft then said that the block "may have been confirmed", where the test expected "confirmed". Sixteen more runs did not meet that race.

**A wrong guess** was that only the test's wording was at fault. A reviewer read on, and found that the ticket's answer would be wrong too.

**Cause, by reading.** A recovery that accepts the loss of a notarized block keeps the log only up to the block before, and nothing records the abandoned one. A ticket's search finds every kept block whole, and answers "failed".
The booking is indeed not in the new log, and its loss was accepted by name. But it may have been confirmed, so the answer should be "unknown", as it is for a certified block that was lost.

**What is left.** This is open. A fix must record in the new genesis that blocks after the last kept one may have been confirmed, and the same may be needed for `--accept-loss unseen`. The test excuses that one answer, and only when it meets the race.
