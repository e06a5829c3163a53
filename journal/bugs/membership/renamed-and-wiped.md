# A peer with new keys and a new name did not mend its disk

**How it showed.** A peer was given new keys and a new name, and lost its disk. It then said that it was mended, without the pieces that it had voted for.

**The cause.** It looked for itself in old pools by its key, and then by its name. Neither lasts, and two of a broker's peers may share a name.

**The fix.** A roster has each member's number in the registry, and a peer looks for that.

**The cost.** Five bytes for each member of a roster.

**Test.** `sim`: `an_empty_disk_is_mended_with_the_pieces_that_its_peer_held_under_its_old_keys_and_name`.

**What was tried against it.** The script passed on 19 other seeds.
