# A planted marker was believed after its key was replaced, or after a restore

**How it showed.** A stolen key planted the marker of a request that it had guessed whole. After `enrol --replacing`, or a restore from an export, that request was told of a booking that was never made.

**The cause.** A marker was believed if its writer's *number* was still enrolled, and a new key takes over the number of the one that it replaces. An imported marker was always believed.

**The fix.** A repeat takes the first of these that settles the matter.

1. The writer's entry in the registry has not changed since the marker was written, so the key that signed is still enrolled.
2. The rows that the result tells of still stand, and have the marker's own position in the log.
3. The marker's block names the signer. If that key is no longer enrolled, the result is held to what its transaction wrote.

An imported result is held to the imported rows that still stand. If those do not bear it out, it is unknown.

**Wrong guesses.** To believe a marker with the caller's own number, since the new key is the likeliest to ask. To compare the present key with the one in genesis, since a key can be replaced and put back.
And that nothing can write over a marker in the block that saves it, which held only in shared namespaces, [until that was fixed](marker-in-its-own-block.md).

**Tests.** `a_marker_that_a_thief_planted_tells_of_no_booking_once_the_stolen_key_is_replaced`, `the_key_that_replaces_a_stolen_one_believes_its_own_markers_and_not_the_thiefs`, `a_marker_that_a_thief_planted_tells_of_no_booking_after_a_restore`.

**The cost.** A first call costs what it did, and no format changed. Every repeat reads one row of the registry, beside the marker's history. An entry also changes with its peer's presence and duties, and a repeat then takes one more read.
One of a refusal, or of a result whose rows have changed since, fetches a block, and is unknown while that cannot be had. After a restore these are unknown for good, thief or no thief: an `add`, a `transact`, and any result whose rows
have changed since, such as a booking that was cancelled. `Evidence` also names the keys that may show a result.

**What it does not do.** After a restore, "booked" says that the broker holds that slot with that value, or has that appointment at that time. It cannot say which request made it so.

**What was tried against it.** A recovery keeps the height at which each entry changed, so the first rule still holds after one: `a_marker_that_a_thief_planted_tells_of_no_booking_after_its_key_is_replaced_and_a_recovery`.

**A choice that the booking lacks.** Until its key is revoked, a planted marker is believed. One that named a choice past the end of the list made the gateway's request panic, and hang up with no answer. The library now says that the request key
was used for something else, as it does after the revocation. That costs nothing: `a_planted_marker_that_names_a_choice_which_the_booking_lacks_makes_no_request_panic`.
