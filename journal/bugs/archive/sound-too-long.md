# A peer that had gone still counted as sound

**How it showed.** After a revocation or new keys, `status` went on saying "200 sound places" for up to 64 blocks. An operator who waited for that before retiring the next peer did not wait at all.

**The cause.** A vault was assessed only at its turn. After a revocation its word also went on counting towards the quorum on which keepers are let go.

**The fix.** The block that revokes or replaces a key assesses each of its vaults, which it had to rewrite anyway, and any block that changes a vault sums the archive up.

**The cost.** One pass over the posts of each of those vaults. Repair still waits for the vault's turn, since that costs a few hundred hashes, and one broker can revoke a peer in every block.

**Test.** `proofs`: `the_places_of_a_peer_that_is_revoked_or_has_new_keys_stop_counting_as_sound_at_once`, which now also looks in that same block.
