# A request outlived its token

**How it showed.** A thief sent all of a request but its last byte. After `token revoke` it sent that byte, and had a new `admin` token and had deleted a booking.

**The cause.** The token was checked when the head came, and the body could take any time.

**The fix.** Reading a body ends when its token is revoked, and the token is checked again after the last byte. Under a request key the answer is "unknown", as for any bad token.
A request that was whole before the revocation runs to its end, since its transaction may have been sent.

**The test.** `a_request_that_was_begun_before_its_token_was_revoked_does_nothing`. The fix costs one look at a flag.

**What was tried against it.** Every route reads its body in the one place. But adding a webhook waits for the newest block after that, and a thief need not wait at all:
it can [make a token or a webhook beforehand](../gateway/made-with-a-stolen-token.md). Both are fixed.
