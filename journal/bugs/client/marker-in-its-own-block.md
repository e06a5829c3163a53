# A marker that was written over in its own block disowned its booking

**How it showed.** A stolen key saw a booking on its way, and wrote "taken" to its marker in the same block. The booking was saved, and its repeat was told that the slot was taken.

**The cause.** [A repeat goes by the marker's first value](tampered-markers.md), and a history names only blocks. With one block in it, the newest row was taken for the first.
Once the key was revoked a repeat looked in the block, and was right again. But an export has only a block's last write, so by reading, a restore made the wrong answer final.

**The fix.** A write under `@name/.requests/` conflicts with any write to its key earlier in the same block, as one to a booked slot does. Whichever comes second must go in a later block, where the history shows it.

**Tests.** `protocol`: `a_request_keys_marker_is_never_written_over_in_its_own_block`. `client`: `a_thief_that_races_a_booking_to_its_marker_cannot_have_the_booking_disowned`.

**The cost.** One more rule for the seats, which they look at only for a key that two of a block's transactions name. An honest request reads its marker, so its verdict is as it was. A block from before this rule can still hide a first value from an export.

**What was tried against it.** Second choices, deletes, overwrites, and a rival that writes or lists there: `no_ranked_choice_writes_over_a_marker_in_its_block_and_no_rival_can_spoil_one`. It held.
The simulation's model lacked the rule, and no seed writes a marker blindly. It has the rule now, and `puts_and_deletes_that_race_to_a_marker_each_take_a_block_and_match_the_model` holds the seats to it.

**Thought of, and dropped.** To fetch the marker's block at every repeat would not help after a restore.
