# A wiped peer that was out of room said `mending` for good

**Found by** trying to break [the fix for relieved posts](../membership/relieved-and-wiped.md), in the simulation.

**How it showed.** A peer that had spent its `archive_megabytes` lost its disk. It took bundles that it had never reported while it refilled those that it had, and some of those then no longer fitted.

**Cause.** All queues drew on the same room. None can be set aside, since the log does not say how large a bundle is.

**A fix that was undone** (`protocol/archive/mod.rs`). While any vault has a reported bundle with no volume on the disk, no vault begins another kind. A bundle that has been sought in vain for a turn holds nothing up.
After a plain restart that lasts only until the records of its empty vaults have been read.

**Test.** `sim`: `a_wiped_peer_that_is_out_of_room_spends_it_first_on_what_it_has_reported` passed with that, and is again expected to fail.

**Why it was undone.** In a separate test on real peers, the wiped peer still took new epochs first in four runs of five. And every real peer has a limit on its room, so under `upload_kb_per_s` one lost epoch stopped all archiving for minutes.

**Cost.** A wiped peer archives no new epoch until it has begun all that it lost, even if it has room to spare. The log counts on it for the old bundles, and the new ones stay with their seats until 134 places have them.

**Wrong first tries.** To make all else wait with no exception let one lost bundle stop a peer's archiving for good. To make only one vault's backlog wait left new epochs and other vaults free to take the room.
