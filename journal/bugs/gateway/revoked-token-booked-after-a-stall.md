# A revoked or expired token booked when a stall ended

**Found by** a separate test of the clients.

**How it showed.** A booking waited in a stall, with nothing signed. Its token was revoked, and already got 401. When the log resumed, the booking was sent and saved. A waiting search was answered too.

**Cause.** A revocation ended only batches and streams. Any other write ran on, since its transaction might have been sent, and the gateway did not ask whether it had been.

**Fix.** The gateway looks at the token each time that it wakes a request. A request that has sent nothing is dropped, with 401. One that has sent a transaction sees that through, and halts where it would send another, with the result `unknown`.
One atomic word decides between forbidding and sending. An addition shares its transaction with other callers, so it is withdrawn and ends as `unknown`. A change of tokens or webhooks is made at once, and may revoke its own token, so it runs on.

**Cost.** A small allocation for each request.

**Test.** `test_a_token_that_ends_in_a_stall_books_and_reads_nothing_afterwards`.
