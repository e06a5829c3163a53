# A revoked peer that was enrolled again freed its pieces

**How it showed.** A peer was revoked, and its card enrolled again before any heir had filled. It deleted its part of the archive, which the vault still listed.

**The cause.** It had a new number, and kept only what the vault listed under that one.

**The fix.** An archivist keeps what is listed under any number that has its key.

**The cost.** If it has no new post in a vault, nothing calls it when the old one goes, and it frees those pieces at its next start.

**Test.** `sim`: `a_revoked_peer_that_is_enrolled_again_keeps_the_pieces_that_it_has_yet_to_hand_on`.

Its keeper [had the same fault](../storage/stranded-shards.md).

**What was tried against it.** That script, and its keeper's, passed on 20 other seeds each.

## So did a key that had been replaced

**How it showed.** A broker gave a peer new keys, the new machine never started, and the broker enrolled the old card again. The old disk deleted its part of the archive, which the vault still listed as that key's.

**The cause.** The archivist looked for its key among the vault's enrolled and revoked holders. A replaced key is in neither list, but in the post that it left.

**The fix.** It looks there too. The cost is the same.

**Test.** `sim`: `a_replaced_key_that_is_enrolled_again_keeps_the_pieces_that_it_has_yet_to_hand_on`, which fails without the fix.
