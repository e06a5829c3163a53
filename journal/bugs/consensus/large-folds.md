# One broker's large folds stopped the log

**How it showed.** A broker filled a folder with names that branch at every bit, so that deleting 7,600 short keys made a fold of over 20 MB. With uploads of 20 Mbit/s the log then stood still for a minute at a time.

**The cause.** Folds shared a lane of each link with shreds, parts and deltas, and a lane keeps its order.

**The fix.** Folds have two lanes of their own, each with a quarter of the others' share of a write. One is for folds over 256 KB, so that other shards' small ones do not wait for them. With a lane for large folds alone, many middling ones would do the same harm.

By reading, lanes alone would have made a worse bug. The log now goes on while a copy travels, so it arrives after the 64 rounds that its signature is good for. It would be dropped and sent again for ever, and the shard would be stuck for everyone.
So a seat checks a late fold and remembers the result, and a carrier asks again with a short message. Carriers and keepers wait longer before they resend a large fold.

**The cost.** Links have two more lanes, and there is one more message. A link holds two more queues, and no more of unfinished messages than before.

**What was tried against it.** The same attack was spread over all 64 shards, sized so that each fold would be a little under 256 KB and share the honest folds' lane. It lost none of 500 writes.
By reading, the short message amplifies nothing: only a member is heard, and it gets one signature, as it did for a known witness.

**What that left.** Four peers were tried. In a large pool a carrier sends 80 copies or more, so on a slow link such a fold takes many minutes, and the rogue's shard fills meanwhile. Lanes do nothing about a queue in the network.
A script in the simulation gives folds a lane of their own, at a hundredth of 20 Mbit/s. Among twelve members, a fold of 440 KB then had a quarter of the next 75 s of another broker's bookings refused:
`a_shard_takes_bookings_on_slow_links_while_a_rival_makes_a_huge_fold` failed. With ordinary names the same deletions made no fold over 22 KB, and nothing was refused.

**Relaying.** A seat that gets a fold of over 256 KB 16 rounds late now carries it too. Each such carrier asks all seats whether they have it, and sends one copy at a time, so the holders double with each copy's time. There is no new message.
That alone failed. The fold landed after 22 s, but the two first carriers had queued six copies or more of 17 s each, the shard's next folds waited behind those, and the last 16 s of bookings were refused.
So the first carrier now sends two copies, and the rest only if a seat signs within 16 rounds. Otherwise it relays. The test then had no booking refused.

**Its cost.** On fast links such a fold lands one round trip and one check later, and if both of those seats are silent it waits for another keeper to step in. That was not measured under load.

**What is left,** by reading. In a large pool, seven doublings must fit in the 255 blocks for which a busy shard has room, so a copy must take under about ten seconds. And a copy that takes one to three seconds passes the probe, though 70 of them take too long.

**Tests.** `a_broker_that_makes_large_folds_does_not_stop_the_log`, which now also demands that a large fold lands. It lost none of 750 writes. In `links`, `no_channel_waits_for_a_long_message_in_the_background`.
