# A wiped peer said that it was mended, and lacked its pieces

**How it showed.** After churn, a peer that lost its disk mended for many minutes, and then said that it had finished without its pieces. So did a peer with new keys, at once.

**The causes.** It asked only a block's other seats, and after 32 tries did without if the archive had the block. It asked only the pool's members for old headers, though newcomers may have none.
And it looked for its seats only under its present key.

**The fix.** It never does without. After one try of the seats, an archived block goes to the archive's reader, as one that the keeper wants does, and the peer's pieces are made from what that gathers.
The keeper's blocks do not queue behind these. A closed epoch's headers and roster come from the archive too, after five questions that did not help. Only pruning ends a search.
In a pool that lacks its key, a peer is the member of its broker that has its name.

**Tests.** `an_empty_disk_is_mended_from_the_archive_when_no_other_seat_of_its_old_blocks_answers` and `an_empty_disk_is_mended_with_the_pieces_that_its_peer_held_under_its_old_keys`.
`an_empty_disk_is_mended_though_the_other_seats_of_its_old_blocks_have_gone` is the seed that first showed it, whose story has changed since.

**The cost.** A wiped peer may read from the archive as many blocks as a shelf holds. Nothing is on a booking's path.

**What was left.** A peer that was given a new name along with its keys did not find its old seats. [It now goes by its number](renamed-and-wiped.md).

**What was tried against it.** One liar kept a peer mending. Asked for old headers, it answered with the true roster of their epoch, which was shelved again and counted as help. So the liar was asked
again, and the archive never was. A roster is now taken only while it is lacked: `an_empty_disk_is_mended_though_a_liar_answers_with_a_roster_that_it_has_already`.

By reading, nothing from the archive is shelved unchecked. The log's digest fixes the opening header and the others, the opening names the roster, the votes are verified, and each piece is checked against
its header. A block counts as mending until its pieces are handed to the disk, or it is pruned. A liar that gives one true header at a time is still kept as the source, and slows mending to about two blocks a second.
A stripe's sources are listed once, and not again while it is being gathered.

## The oracle was wrong as well

`an_empty_disk_catches_up_long_after_two_brokers_of_four_replaced_their_keys` began to fail with "lacks pieces that it voted for", at height 1, and we took it for this bug. It was not. That peer loses its disk at height 3,200,
when every shelf has been told to drop its oldest blocks, and no peer mends what it is to drop. The oracle excused such blocks everywhere but here. It had passed only because it
checked nothing while a write was unsynced, and a story could end at such a moment.

Now the oracle holds a peer to its word at once, synced or not, for every block above the height to which its own shelf was pruned. `audit_archive` already finds all that is below in the archive.
Plans of a lifetime used to excuse every archived block, and no longer do.
