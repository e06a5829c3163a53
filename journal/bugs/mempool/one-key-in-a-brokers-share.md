# One key, or one resolution, could use up a broker's share

**How it showed.** While a stolen kiosk's key flooded the batchers, all of its broker's writes were turned back, and so was the order that would have revoked it. Anyone could do the same to a broker with
a resolution that it had signed and that had not passed.

**Cause.** A batcher's queue knew only brokers, and a resolution was charged to its first signer. Heartbeats went first however many there were, so they made a flood too.

**Fix** (`mempool/sponsors.rs`, `hogs.rs`).

- A key has room for one proof of freshness and one heartbeat, and a root key for one order. These go first, and any more are ordinary. A revocation also fits the room that each link is assured of for having signatures checked.
- If one key has over three-quarters of what its broker has queued, the broker's other keys are judged without that.
- A resolution takes no broker's share. Those with enough approvals have one of their own, in which each resolution counts as a key, since one that is approved may still be refused for good. The rest are strangers'.

**Tests.** `harborline`: `a_stolen_key_that_may_only_read_does_not_keep_out_its_own_revocation`, `a_resolution_that_has_not_passed_does_not_use_up_the_share_of_a_broker_that_signed_it`. `protocol`:
`a_key_that_floods_keeps_out_nothing_that_its_brokers_other_keys_sign`, `a_resolution_that_is_sent_again_and_again_keeps_out_neither_its_brokers_nor_another_resolution`.

**What it costs.** A batcher makes a few more lookups for each booking. A broker with one busy key may queue a third more. Its other keys' bookings still wait behind what the thief has queued.

**Weighed and dropped.** A queue for each key would give a broker a turn for each key that it enrols, or need a second level of turns on every booking's path.

**Tried against the rule for resolutions,** by reading. One that is sent under many signers is one key, one that has passed or is out of turn is a stranger's, and no resolution is charged to a broker.

## Several keys

**How it showed.** Two stolen keys that flooded together had a third key's bookings refused, since neither had three-quarters of the queue.

**Fix.** A key that has under 4 KiB queued, and under a quarter of what its broker has, may add a light transaction, however full or old the queue is. That ends once the broker has 4 MiB queued, or all brokers together have 16 MiB.

**Tests.** `two_keys_that_flood_keep_out_nothing_that_their_brokers_other_keys_sign`, `dozens_of_keys_that_flood_leave_room_for_their_brokers_other_keys`.

**What was tried against it.** At first only each broker's queue had a bound. So every broker that enrolled 130 keys could keep 4 MiB at each batcher, where all had shared 2 MiB.
`many_brokers_with_many_keys_neither_fill_a_batchers_memory_nor_keep_out_another_broker` has ten do so. They win no turns by it, since those go by broker.

**What it costs.** In an overload, a broker with many keys queues a few bookings more for each before it is told that the batcher is busy. One with a single key is treated as before.

**What is left.** Some 40 stolen keys can fill those 4 MiB, until the revocation, which no number of keys can keep out: `hundreds_of_keys_that_flood_leave_room_for_their_brokers_other_keys` was expected to fail. That test passes now.
With no such bound, a broker's 4,096 keys could take 128 MiB of each batcher's memory. Two keys can still keep out a heavy transaction, or any while several other brokers keep those 16 MiB full.

What this left open has since been [fixed](../../decisions/one-fair-queue.md).
