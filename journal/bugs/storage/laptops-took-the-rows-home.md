# Laptops took the last copies of shards home

**Who found it.** A separate test of membership and access.

**How it showed.** Three offices each rolled out 14 standby laptops. When those were shut down, most facilities could be neither read nor booked, and health said 200. `retire` then let every laptop go.

**The cause.** The log chooses keepers by load, and an office is the busiest. A displaced office freed the shard because the archive could rebuild it, but the laptops had the archive's places too.

**The fix.** The log's rules are frozen, but nothing in them makes a peer delete rows.

- A regular voter goes on keeping a shard that it has, while that is precarious (`registry/custody.rs`). When the laptops count as absent the log appoints that voter again, and it serves at once.
- A gateway also asks its own peer for any shard that the peer serves. That mends another find too, from the test of the core: a keeper with no vote could not read its own shards while no voter was in reach.
- `status` and `/v1/health` tell of a shard that no present keeper has.
- `retire` refuses to let the last present copy of a shard go, unless the archive can rebuild it now. A retired peer neither stops by itself nor lets `stop` end it, while a shard has no such copy.

**Tests.** `harborline/tests/federation/last_copies.rs`.

**The cost.** Laptops no longer relieve an office's disk. Health fails on every member of the pool while one shard cannot be read. A laptop that is gone for good, with a shard's last copy, needs `retire --force`.

**Wrong guess.** That the office need only leave the rows on its disk. By evening they lack a day's blocks, which are in the archive, on the laptops.

## Protocol version 3

A broker that has standby voters gives its first place in each shard, its draws, and all of its places in vaults to its regular voters (`registry/standby.rs`). Laptops take the further places of a shard, and stand in while no regular voter is present.
A log that switches moves there by the usual steps, so no laptop is let go before an office has its data.

To bar laptops from shards altogether was simpler, but three offices would then have had three copies where there is room for twelve.
An office is busier than any laptop for good, so its load must not count as something that its own laptops could relieve. Otherwise each block appoints a laptop, which only displaces another.

A recovery's draft also called shards lost that an office held without being listed for them. It now counts every survivor's copy if the survivors are no more than a shard has places, since the first blocks then appoint them all.

**Tests.** `proofs/tests/rules/custody/laptops.rs`. **The cost.** An office holds all of its firm's part of the archive.

## What is left

Until a log switches to version 3:

- Old histories and receipts may be out of reach while the laptops are off.
- An office outside the pool has no whole registry, so it [frees nothing](restarted-office-freed-its-shards.md), but neither does it learn of more shards to keep current. A shard that no office has any more comes back to one only when the log appoints it while a keeper is on.
- If laptops vanish without a word, a gateway whose own peer lacks the shard waits until their presence lapses, and health learns of it no sooner.
