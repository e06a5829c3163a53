# A check of reads was `done`, and its ticket said `skipped`

**Found by** a test of what the journal admitted, on real peers. A transaction with `reads` and no `writes` was answered `done`. `/v1/outcomes` said of its ticket that the request "was refused, or had been done already".

**Cause.** `changed_anything` took every transaction that wrote no row for a certified refusal.

**Fix.** A check's nonce starts with a mark, which the block keeps. Seats do not look at it, and it leaves 88 random bits.

**A wrong guess** was that only a transaction with a marker is a refusal. It passed the first test. But a release of a rival's key, and a repeat of a stored refusal, are also certified by a transaction with no rows, and their tickets would have said "Saved".

**Test.** `test_the_ticket_of_a_check_of_reads_says_what_its_answer_did`, with a request key and without.
