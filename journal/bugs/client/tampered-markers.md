# A thief changed what a request key does

**How it showed.** A stolen key deleted a marker, and the request booked again after the key's revocation. It could also write over a marker, so that a saved request was
"not saved", or plant one, so that a request was told of a booking that was never made.

**The cause.** A repeat believed the marker's newest row, whoever wrote it.

**The fix.** The log already keeps each key's history, and each row its writer. If the newest row is a deletion, or its writer is revoked, the client finds the first value that the
marker held, in that value's own block. A result there counts only if its transaction wrote what the result says: the slot, the cells, the pallets, the plan or the sums.
Otherwise the key "was used for a different request", which is true, and final. A stored refusal needs no check, since nothing can be saved after it.

**Wrong guesses.** The seats could refuse to change a marker, but they hold no rows, so every keyed write would carry a proof, and they could not tell a planted marker from a true one.
To distrust all that a revoked key wrote would make every request of a retired laptop unknown for good.

**Tests.** `a_stolen_peer_cannot_make_a_request_key_book_again_after_its_revocation`, `a_marker_that_a_thief_overwrote_or_planted_gives_no_wrong_answer_after_its_revocation`,
`a_marker_that_a_thief_planted_tells_of_no_appointment_after_its_revocation`.

**The cost.** A first call costs what it did. A repeat through another peer reads one row of the registry, and a repeat of a cancellation reads its record. If the writer is revoked, a repeat
fetches a history and a block, and is unknown while those cannot be had. It is unknown for good if no write shows its result: that of a `transact`, or a booking that found itself made already.
`Request::offer` takes one more argument.

**What it does not do.** A thief can really make a booking under a guessed request key, and then cancel it. "Booked at that height" is then true, and the runbook says to look through what a thief did.
A marker that was *planted* was still believed after `--replacing`, or a restore, which [has its own story](planted-markers.md).

**What was tried against it.** Three attacks worked, and are fixed.

| how it showed | the fix | the test |
| --- | --- | --- |
| A saved request was "not saved", since a key that is replaced keeps its number, and what it wrote over a marker was believed | Every repeat asks for the marker's history, which is one more round trip | `a_marker_that_a_thief_overwrote_disowns_no_booking_once_the_stolen_key_is_replaced` |
| After a restore, a deleted marker booked again, and one that was written over disowned its booking | An export shows that a key was written twice, or deleted. Such a marker is imported as lost, and its request is unknown | `a_request_key_whose_marker_a_thief_changed_is_neither_booked_again_nor_disowned_after_a_restore` |
| Markers from before these changes were "used for a different request": a cancellation's, a resize's, and any that was stored after a `rekey` | Their old forms are understood | `markers_that_an_earlier_version_stored_still_give_their_results` |

This held: `a_request_key_gives_its_first_result_after_a_recovery_has_dropped_the_peer_that_saved_it`.
