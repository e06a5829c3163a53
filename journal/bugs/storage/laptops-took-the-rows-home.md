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

## What is left

The next protocol version should give a broker's first place in a shard, and its places in vaults, to its regular voters. It should also let a keeper go only once every epoch from the snapshot to its successor's report is safe. Until then:

- Old histories and receipts may be out of reach while the laptops are off.
- An office outside the pool has no whole registry, so it [frees nothing](restarted-office-freed-its-shards.md), but neither does it learn of more shards to keep current. A shard that no office has any more comes back to one only when the log appoints it while a keeper is on.
- If laptops vanish without a word, a gateway whose own peer lacks the shard waits until their presence lapses, and health learns of it no sooner.
