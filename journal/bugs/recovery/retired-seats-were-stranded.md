# A recovery stranded the blocks of retired peers

**Found by** a separate test of the operator's tools.

**How it showed.** Two firms of three had replaced their offices, and the old ones still had their seats when the third firm's machine died. After a recovery
that named no loss, the old offices could neither accept nor run. A booking from before the last 128 blocks had no history and no receipt.

**Cause.** Only its seats have an open epoch's blocks, and `accept` refused every peer that the new registry lacked.

**Fix.** A peer that was ever enrolled in the old federation may accept. Its record of enrolment is carried over, so it counts as revoked in the new one.
No archivist knows to ask it, so it hands over its old disk from its start, and does not wait for its last epochs to close. The draft names each such peer that gave a salvage.
Listing these peers in the new vaults was considered. That would change the genesis, and miss any peer that the drafter does not know of.

**Test.** `a_peer_that_was_retired_before_a_recovery_hands_over_the_blocks_that_only_it_has`. It does not wait for the peer to erase its keys and stop.

**Cost.** Such a peer asks for every vault's record at each try, at gaps that double from 5 s to 10 minutes.

## The draft named no such loss

A draft checked blocks from before the last 128 only where a shard needed them. It now names every stretch of older blocks of which all salvages together claim too few pieces, and needs `--accept-loss blocks`.
`a_draft_names_lost_blocks_that_are_older_than_those_it_hands_on` failed first. The cost is a refusal where a peer that gave no salvage does have the rest.
A false salvage can still hide such a loss by claiming pieces, as can a peer that later withholds them.
The first fix began at the stopped log's own genesis, so as not to name a loss twice. A separate attempt to break it lost an older log's blocks in a second recovery, unnamed. A draft now counts from block 1, so each later one names a loss again: `a_draft_names_lost_blocks_from_before_an_earlier_recovery`.
