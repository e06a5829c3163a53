# A thief tested guesses at loads after `rekey`

**How it showed.** With a stolen peer's old key and one block, a test found a new load among 10,000 guesses, though the request key was random.

**The cause.** A marker holds a digest of its request, which was keyed with the broker's first sealing key for ever. All of the request but the load is public.

**The fix.** The digest is keyed with the key that is announced. The transaction depends on the announcement, so a peer that has yet to hear of a `rekey` cannot commit under the old key.

**The test.** `a_thief_cannot_test_guesses_at_a_load_that_is_booked_after_rekey`, which also repeats requests from before and after the change.

**The cost.** Each keyed write of freight reads its broker's announcement, in its first round trip, as a booking did already. A repeat from before a `rekey` takes three more round trips.

**The marker's name** was still keyed with the first key, so any block let a thief test guesses at the request key itself. A new marker is now named by the announced key too. A request first looks under
all of its names, at the height that it reads. Its transaction depends on the announcement and does not name them, and nor can the one that stores a refusal by the seats commit under an old name.
`a_thief_cannot_test_guesses_at_a_request_key_that_is_used_after_rekey` shows that. We first believed the first name that had a marker, but a thief can plant a refusal under another.
With two, the answer is unknown: `a_marker_that_a_thief_planted_under_another_sealing_key_disowns_no_appointment`. Once a broker has changed its keys, each keyed write of freight takes one more round trip.

**What is left.** A keeper that helps the thief sees that look: `a_keeper_that_helps_a_thief_cannot_test_guesses_at_a_request_key_that_is_used_after_rekey` is expected to fail. To ask for a part of the folder would still
show some bits of the name. `rekey` would have to rename every marker.

A transaction that races the announcement is sealed under the old key, and its batcher has it though it conflicts: `a_booking_that_rekey_overtakes_is_not_sealed_to_the_old_key` is expected to fail.
Nothing can take back what has been sent. A proof of freshness before every booking would shut out those that begin after `rekey` at a gateway that lags, and would double every booking's wait.

**What was tried against it.** The test finds the load again when the digest is keyed with the first key. Two attacks worked, and are fixed:

- A thief deleted the marker of a request key that had not been used yet. That drew the later request to the old key's name and digest, where the thief could see it and test guesses at its load.
  A name now counts only if it has held a value. `a_thief_with_a_peer_and_a_token_who_tries_everything_can_do_nothing_more_after_revoke_and_rekey` shows that, among the rest of a theft.
- A program that slept through a `rekey` and one back again had the announced key, so it never learnt the other, and booked twice. A keyring must now be as new as the announcement:
  `a_request_key_books_once_through_a_program_that_missed_a_rekey_and_its_undoing`.
