# A damaged vote passed for a torn tail

**How it showed.** By reading, and then in a test. The journal marks how far it was synced, and leaves that mark to the next sync. If the power
fails before then, and a bit flips in the last group, the group looks torn. It was dropped, and the peer forgot a vote that it had sent.

**The fix** is the note of [old-disks.md](../consensus/old-disks.md). The stamp follows the votes in their group, so a journal that is cut short before any
of them lacks the stamp that the note names, and counts as lost. A tail that is torn past the noted stamp holds no vote that was sent, and is still no damage.

**Tests**, in `store`. `a_power_cut_and_a_flipped_bit_never_make_a_vote_pass_for_a_torn_tail` flips each byte of the last group. In
`no_crash_loses_a_vote_that_was_synced_or_the_pieces_behind_any_vote`, 1,800 crashes at every point raise no false doubt.

**Tried against it**, by reading: a flip in the stamp itself, in a written doubt, and in a group that follows a swap of the journal. Each leaves the journal without
the noted stamp. A flip in the note's contents makes it a copy.

**The cost** is the note's. The marks stay, since they also cover what is synced with no vote.
