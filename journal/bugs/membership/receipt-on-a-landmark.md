# `verify` passed a receipt that three machines had forged

**How it showed.** A receipt or an export began at the newest landmark, which needs only one machine each of brokers with over half of the stake. No seat had to vote for it.

**Cause.** A client has a landmark seconded, and `verify` had no one to ask.

**Fix.** `Provenance::verify` refuses a landmark unless its caller says to believe the witnesses. A provenance now has every epoch's roster and votes from genesis, up to 256 epochs and 4 MiB,
if they can be had in 10 s. Past that it begins at a landmark as before, and `verify` asks the log for that block's header, through the folder of the genesis file or `--dir`.
With no answer it refuses, unless it is given `--trust-witnesses`. No format changed, so older files are checked in that way too.

**Tests.** `protocol`: `a_receipt_that_only_the_witnesses_of_most_of_the_stake_vouch_for_is_refused`. `harborline`: `a_receipt_that_rests_on_a_landmark_passes_only_if_the_log_has_its_block`.

**What it costs.** A receipt is larger by a roster for each epoch, and takes longer to make. **Most of a federation's life is past those limits:** by arithmetic 14 hours of a busy log, and an hour and a half with
the largest rosters. Its receipts then need the network or the flag, unless they can [leap](votes-outlast-their-voters.md).

**Weighed and dropped.** Votes of the pool that a landmark names add nothing, since a forged one names the forgers. A later certificate could be weighed by the seats that its signers had in an older pool, but among thousands of
peers two pools have few members in common, and a roster has no proofs of possession for the rest. To have each pool sign later roots for as long as its members live would give short files, and is a new part of the protocol.

**Found later, by reading.** The 4 MiB were reckoned from the first roster alone, so a federation that had grown could make receipts of over 100 MB. The rosters are now counted as they come. No test has a pool that large.

**And by a test that failed now and then.** A client has the block that its invitation pinned without votes. A provenance from genesis passes through that block, so an invited peer gave receipts and exports that
did not verify: "fewer than 134 seats signed". `every_founder_is_replaced_under_load_and_every_booking_reads_back` showed it. Whatever shows a header to others now fetches its votes first, as an audit needs too:
`a_client_that_began_at_a_pin_shows_that_blocks_votes_in_its_receipts_and_to_an_audit`.
