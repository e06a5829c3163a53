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

**What is left.** A keeper that helps the thief sees that look: `a_keeper_that_helps_a_thief_cannot_test_guesses_at_a_request_key_that_is_used_after_rekey` was expected to fail. That test passes now. To ask for a part of the folder would still
show some bits of the name. `rekey` would have to rename every marker.

**What was tried against it.** The test finds the load again when the digest is keyed with the first key. Two attacks worked, and are fixed:

- A thief deleted the marker of a request key that had not been used yet. That drew the later request to the old key's name and digest, where the thief could see it and test guesses at its load.
  A name now counts only if it has held a value. `a_thief_with_a_peer_and_a_token_who_tries_everything_can_do_nothing_more_after_revoke_and_rekey` shows that, among the rest of a theft.
- A program that slept through a `rekey` and one back again had the announced key, so it never learnt the other, and booked twice. A keyring must now be as new as the announcement:
  `a_request_key_books_once_through_a_program_that_missed_a_rekey_and_its_undoing`.

## A booking that began after `rekey` was sent under the old key

**How it showed.** A client that lagged read the old announcement after `rekey` had ended. Its transaction could not commit, but its batcher had the load, sealed to the stolen key.

**The cause.** To depend on the announcement keeps a transaction out of the state, and not out of sight. A booking with a request key, or with one free door, was sent with no proof of freshness.

**The fix.** A booking of a door or of pallets sends nothing until its reads are proved fresh. That goes for a stored refusal too, whose marker has a digest of the load. The command line, sheets, the console and Python all book by those two calls.
A move, a cancellation and a release send no load. A repeat that finds its marker sends nothing, and needs no proof.

**The test.** `a_booking_that_begins_after_rekey_sends_nothing_under_the_old_key_though_its_client_lags` books a door with and without a request key, a door that is taken, and pallets. Without the fix all four are sent under the old key.

**What was tried against it.** `what_waits_in_vain_for_a_proof_of_freshness_is_not_sent_and_is_unknown_only_under_a_request_key` drops every proof. The request ends at its deadline, as failed, or as unknown under a request key,
which can then be used again. A waiting request holds room in the limiter, but a proof needs none, so they cannot wait for each other.

**The cost.** Such a booking now reads, waits for a proof, and reads again, as one with a choice of doors and no request key did already. On 4 idle peers an appointment's median wait over HTTP [went from about 125 ms to 500](../../measurements/cost-of-the-fixes.md#sealing-a-load-only-on-fresh-reads).
Bookings that wait together share a proof. In a stall it is not sent at all. Bookings of plain keys are as they were.

## A booking that `rekey` overtakes

One that was asked for before `rekey` ended may have been sent under the old key, and its batcher has it though it conflicts. `a_booking_that_rekey_overtakes_is_not_sealed_to_the_old_key` is expected to fail.

No client can avoid that. However many steps a booking takes, there is a last one after which the facility's owner and the broker's other peers can open the load, with the keys that they had when it was sent. A member can hold that
message back until `rekey` has ended, and the thief has those keys. Only a secret that the seats shared, and gave up on a commit, would stop it. To refuse the second try would make the test's booking fail, and hide nothing from the thief.
