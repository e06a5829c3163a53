# A thief tested guesses at loads after `rekey`

**How it showed.** With a stolen peer's old key and one block, a test found a new load among 10,000 guesses, though the request key was random.

**The cause.** A marker holds a digest of its request, which was keyed with the broker's first sealing key for ever. All of the request but the load is public.

**The fix.** The digest is keyed with the key that is announced. The transaction depends on the announcement, so a peer that has yet to hear of a `rekey` cannot commit under the old key.
A marker that does not match is tried with each other key before the request key is called reused.

**The test.** `a_thief_cannot_test_guesses_at_a_load_that_is_booked_after_rekey`, which also repeats requests from before and after the change.

**The cost.** Each keyed write of freight reads its broker's announcement, in its first round trip, as a booking did already. A repeat from before a `rekey` takes one more read for each later key.

**What is left.** The marker's *name* is still keyed with the first key, so a thief can test guesses at the request key itself: `a_thief_cannot_test_guesses_at_a_request_key_that_is_used_after_rekey`
is expected to fail. To name new markers by the new key is not enough, since each request must still look under its old name, and a keeper that helps the thief sees that look. `rekey` would have to rename every marker.

**What was tried against it.** The test finds the load again when the digest is keyed with the first key. By reading, a transaction that races the announcement is sealed and digested under the old key,
and stays in its block though it conflicts.
