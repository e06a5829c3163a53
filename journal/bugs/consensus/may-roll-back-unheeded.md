# Only `peer` heeded `may-roll-back`

**Found by** two separate tests of the operator's tools.

**How it showed.** Machines with that file were put back to an image, and gave their salvages before their peers had run. The draft dropped confirmed blocks and named no loss, and a rival booked a confirmed slot.
Also, `dev --trust-disk` never got ready on such folders, since it gave its peers no flag.

**The cause.** Only a peer's start turned the file into doubt. `recover salvage` and `dev` read the journal before any start, and took it for sound. The first guess was that `peer --trust-disk` was at fault, but that worked.

**The fix.** All three call `Home::heed_may_roll_back` first. `dev --trust-disk` passes its flag to each peer that has the file, even if others have none.

**The tests.** `the_salvage_of_a_peer_that_may_roll_back_does_not_vouch_for_the_end_of_the_log` and `dev_passes_its_operators_word_to_the_peers_that_may_roll_back`.

**The cost.** A recovery that rests on such peers needs `--accept-loss unseen`, even if none went back.

## The gateway did not heed it either

A kiosk with that file took a revoked token again once an image was put back, since its stamp still matched. Each start now empties the stamp, as `backup restore` does.
`a_peer_that_may_roll_back_and_cannot_log_revocations_trusts_no_token_on_its_disk` shows it. The cost is that such a kiosk, or such a peer of a closed log, needs new tokens and webhooks after every start.
