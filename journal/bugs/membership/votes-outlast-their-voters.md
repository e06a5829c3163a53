# No one could skip an epoch once their pool had fallen silent

**Found by** a reading of this journal against the promise of logarithmic proofs. Each of the three had a test that was expected to fail.

**How it showed.**

- A newcomer fetched every epoch if half of the first pool did not answer it.
- Once the founders had gone, no newcomer ever passed an epoch that the archive had lost.
- A receipt past 256 epochs rested on a checkpoint, and could not be verified offline.

**Cause.** A skip needs [134 seats of the verifier's own pool](leap-on-silence.md), and their word counted only if they gave it live.

**Fix** (`proofs/leap.rs`). Their votes in a later epoch count too. An honest voter votes only on top of the certified end of the epoch before, so that end is saved, and so is the roster that it names.
The seats are counted in the verifier's own pool, so whoever can forge a leap could have forged a walk. Clients and peers use that to second a checkpoint, and newcomers to pass a lost epoch, trying 1, 2, 4 and up to 256 epochs beyond it.
A provenance bisects for its longest leaps. Its format is the same, but 9647447a would call a leap a forgery, so only blocks of protocol version 3 get one.

**Wrong guesses.**

- [This was once dropped](receipt-on-a-landmark.md) since a roster has no proofs of possession, and a made-up key could cancel the others. It is enough to refuse a certificate that has any signer whom the old pool lacks.
- To believe the block that was voted for is unsound. The old quorum may be a minority of the true pool, and may have voted for a block that was never saved. Only the epoch's opening follows from their votes.
- To have every voter keep every roster for good would spare the leap over a lost epoch. By arithmetic that is some 80 MB a day on each peer of a large, busy federation, and every archivist of a vault has its manifests whole already. It was not built.

**Tests.** `protocol`: `a_leap_takes_a_quorum_of_the_verifiers_own_seats_whatever_the_later_roster_says`, `true_votes_lead_to_no_opening_but_their_own`.
`client`: `a_newcomer_with_only_genesis_skips_epochs_though_half_of_the_first_pool_is_silent`, `a_receipt_verifies_with_no_network_however_late_its_block`, `a_late_receipt_shows_only_the_epochs_around_a_change_of_voters`.
`sim`: `a_client_with_no_peer_of_its_own_gets_past_epochs_that_the_archive_has_lost`, `a_new_client_leaps_over_lost_epochs_after_the_founders_have_gone`, `an_empty_disk_leaps_over_lost_epochs_after_the_founders_have_gone`.

**Cost.** One more manifest for each checkpoint that is not seconded live. A late receipt may spend 10 s looking for leaps before it falls back on a checkpoint.

## What is left

- A proof that the log extends a header needs hashes of the blocks just after that header. If those are lost to everyone, no one can tell the log from a fork. So a verifier that has a pin, a stored header or an answer to stand by
  stays where it is, and so does a newcomer that restarts before the lost epoch. `a_peer_whose_last_header_is_before_some_lost_epochs_gets_past_them` is expected to fail.
- A leap ends where a third of the seats have gone, or a new voter signs. Where pools are small samples of the voters there is none. Verifiers then walk, and late receipts rest on a checkpoint.
- So do late receipts of earlier protocol versions: `a_late_receipt_of_an_earlier_protocol_version_verifies_with_no_network` is expected to fail.
