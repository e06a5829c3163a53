# A wiped peer that was out of room said `mending` for good

**Found by** trying to break [the fix for relieved posts](../membership/relieved-and-wiped.md), in the simulation.

**How it showed.** A peer that had spent its `archive_megabytes` lost its disk. It took bundles that it had never reported while it refilled those that it had, and some of those then no longer fitted.

**Cause.** All queues drew on the same room. None can be set aside, since the log does not say how large a bundle is.

**A fix that was undone** (`protocol/archive/mod.rs`). While any vault has a reported bundle with no volume on the disk, no vault begins another kind. A bundle that has been sought in vain for a turn holds nothing up.
After a plain restart that lasts only until the records of its empty vaults have been read.

**Why it was undone.** In a separate test on real peers, the wiped peer still took new epochs first in four runs of five. And every real peer has a limit on its room, so under `upload_kb_per_s` one lost epoch stopped all archiving for minutes.

**The fix** (`protocol/archive/room.rs`) has the same order, with three changes.

- A real peer first reads old registries, which lack its reports. So a vault that the disk has nothing of needs room until a record from after the peer's start says otherwise.
- A reported bundle gets its volume at once, whatever the pace. A loss while the peer runs holds nothing up.
- The wait is bounded by heights. It ends after half of the archive's patience, before the log could take the peer for stalled. A bundle that is still not safe after half an epoch and 64 blocks is taken at once.

**Tests.** `sim`: `a_wiped_peer_that_is_out_of_room_spends_it_first_on_what_it_has_reported` was expected to fail, and passes.
On four real peers with 2 and 16 shards, a full peer was wiped under load. Before, it lacked 18 and 10 of its epochs after 78 s. With the fix it was mended in 14 s.

**Cost.** Within those bounds, a wiped peer archives nothing new until it has begun all that it lost, even if it has room to spare. New epochs stay with their seats meanwhile.

**Wrong first tries.** To make all else wait with no exception let one lost bundle stop a peer's archiving for good. To make only one vault's backlog wait left new epochs and other vaults free to take the room.

## What is left

A refill that outlasts those bounds still loses room to other bundles. `a_wiped_peer_that_is_out_of_room_saves_it_however_long_its_refill_takes` is expected to fail. With no bound, one lost bundle would stop every wiped peer's archiving for good.

A separate test of membership found two more ways, on real peers with epochs of 16 blocks and 1 MB of room.

- **The files are lost while the peer runs.** New bundles took the room, and 5 to 14 epochs never came back. Room is saved only after a start.
  To save it after any loss comes too late: the room is free as soon as the files are gone, and the peer learns of the loss from a later audit or measurement. It would also let a false audit hold up new bundles.
  `a_full_peer_that_loses_its_files_as_it_runs_gets_back_what_it_has_reported` is expected to fail.
- **A wiped peer is restarted in the middle of its refill.** Two to seven epochs never came back. The cause was not found. By reading, a vault of which the disk has anything saves no room until a recent record of it has been read.
  To save room until then would hold up archiving after every plain restart, and was not tried.
