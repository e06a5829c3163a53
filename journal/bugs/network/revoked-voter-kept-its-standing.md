# A revoked voter kept a member's standing on the links

Found by a review of the design, and shown by a separate test of the network.

**How it showed.** Five epochs after its revocation, a key had a member hold 120 MiB of unfinished messages, out of the members' own budget. A key that was never enrolled is hung up on after 1 MiB.

**The cause.** Standing on the links is a place in the address book, and no peer ever took a key out of that.

**The fix.** At each new epoch a member reviews its book. A key that is in neither the pool nor the registry at two reviews running, and was not learnt between them, is hung up on and becomes a stranger. It can still be dialled.

**Why two reviews.** The next pool is learnt an epoch ahead, and may have a key that has been revoked since the draw. An archivist also learns a revoked holder each time that it asks for pieces.

**The cost.** One pass over the book each epoch.

**What is left.** A peer outside the pool holds no registry, and cannot tell a revoked voter from a fellow keeper that has left the pool. It keeps the key until it restarts or is drawn. A flood there costs no vote.

**Test.** `a_member_takes_a_key_that_is_neither_enrolled_nor_seated_for_a_strangers_after_two_epochs`.
