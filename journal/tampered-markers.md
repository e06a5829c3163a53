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
A peer that is given new keys with `--replacing` keeps its number, and so is not revoked. An export has no history, so a restore takes the markers as the thief left them.
