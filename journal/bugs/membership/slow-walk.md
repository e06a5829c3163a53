# A new client walked too slowly to reach the tip

**How it showed.** Once [silence no longer seconded a leap](leap-on-silence.md), seeds 10050, 10056 and 10066 failed with "no new client catches up, though the log goes on".

**Cause.** The walk was not stuck, only slow. Each epoch took two round trips from the shelves, or three from the archive, one after another, and the archive's way fetched the vault's whole list of digests each time.
A seconding that had to fail came between, at every landmark. After 3 s the client also dropped its walk to ask the pool that it knew, which had gone, and began again a second later.
Every try that failed left the next client more epochs to pass.

**Fix** (`client/walk.rs`). Up to 10 epochs are on their way from the shelves, or 32 from the archive, and are checked in order as before. A vault's list is fetched once for each stretch, and a landmark is tried only between stretches.
The walk goes on while the pool is asked. No message has changed, nor has the rule for a leap.

**Tests.** `sim`: `a_client_with_no_peer_of_its_own_gets_past_500_epochs_within_its_patience`, which was expected to fail.
`a_client_that_may_not_leap_catches_up_though_the_walk_outlasts_its_patience` now has 60 ms of patience, since its walk no longer outlasts 500.

**What it costs.** A client that walks asks one peer up to 20 questions at once. Only 512 members and headers may be on their way, so large epochs still come one at a time, and a long enough walk still outlasts any one call. A peer's own walk was [mended later](peers-walked-one-epoch-at-a-time.md).

**Wrong first try.** Asking ahead before a peer had shown that it held the next header fetched ten rosters for nothing, when the client could have leapt.

**What was tried against it.** Three peers of four withheld, swapped or denied rosters that were asked ahead, or left out every tie. It held: `a_walk_ends_in_time_though_three_peers_of_four_spoil_what_is_asked_ahead`.

## A contact that fell silent in the middle of a walk

**How it showed.** A client's first pool had gone, and its only contact was slow to begin, led it through 30 epochs and fell silent. The call failed, though the pool that it had reached would have answered.

**Cause.** A call looked for a newer pool only once its contacts had been asked to the end, and a silent one is asked until the deadline.

**Fix** (`client/follow.rs`). It looks every 3 s meanwhile, and the walk goes on beside that. **Test.** `a_call_whose_only_contact_falls_silent_in_a_walk_turns_to_the_pool_that_it_has_reached`.

**What it costs.** While a contact leads a long walk, the call's question is put to another pool every 3 s.
