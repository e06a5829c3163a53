# A peer leapt with no proof that the new log extended its own

**How it showed.** By reading, and then in the simulation: shown a landmark on a branch that left out its last 40 blocks, a peer moved there.

**Cause.** The client asked for a consistency proof, and the peer's joiner did not.

**Fix.** Every move of the joiner ends in `Journey::land`, which needs that proof unless the peer has only genesis. If the guide has none, the peer makes it
as the client does, from headers on any guide's shelf or in the archive. A peer that answers now also looks on the edge of the asker's own header, for what its shelf has dropped.

**Test.** `sim`: `a_peer_does_not_leap_to_a_log_that_leaves_out_its_own_blocks_though_every_other_vouches_for_it`.

**What it costs.** Usually nothing, since the proof comes with the header. After a long sleep, an epoch's contents for each doubling of the gap.

**Tried against it,** by reading. A false leaf or proof fails the check at the end, and so moves no peer. A lying guide can spoil each tie that needs a pruned
header in that way. The peer then walks the archive, which is slower and still gets there.
