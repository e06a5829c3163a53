# A revoked peer that was enrolled again freed its pieces

**How it showed.** A peer was revoked, and its card enrolled again before any heir had filled. It deleted its part of the archive, which the vault still listed.

**The cause.** It had a new number, and kept only what the vault listed under that one.

**The fix.** An archivist keeps what is listed under any number that has its key.

**The cost.** If it has no new post in a vault, nothing calls it when the old one goes, and it frees those pieces at its next start.

**Test.** `sim`: `a_revoked_peer_that_is_enrolled_again_keeps_the_pieces_that_it_has_yet_to_hand_on`.

**What is left.** Its keeper has no such rule, and frees the shards that it is not given back. If it was revoked with `--force` before they had a snapshot, those may be the only copies.
`a_revoked_peer_that_is_enrolled_again_keeps_the_only_copy_of_its_old_shards` is expected to fail.
