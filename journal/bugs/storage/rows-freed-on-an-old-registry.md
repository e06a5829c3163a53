# A keeper freed a shard on a registry from before its start

**How it showed.** With one keeper a shard, a peer filled a shard and was restarted. It deleted the shard, as the old keeper had just done. In another run the only holder was away, and was let go for an heir that was away too and had nothing.

**The cause.** A peer that replays the log believed any registry within 8 blocks of its own tip, though the rows on its disk were newer. And of two absent keepers the registry kept the one that went last.

**The fix.** A keeper frees nothing until it has read its place at or after the block with its own start's heartbeat, and is present there. Absent keepers that never filled go first, and [none goes before there is a snapshot](keepers-let-go-on-a-word.md).
The archivist needs no such wait: a post that is gone from an old record is gone from every later one.

**The cost.** A peer outside the pool asks for its place once more at each start, and a newcomer sends one heartbeat. Rows stay on disk for a few blocks longer.

**Tests.** `protocol`: `a_keeper_frees_nothing_and_is_not_serving_on_a_registry_from_before_its_start`. `proofs`: `an_absent_keeper_is_not_let_go_for_an_absent_heir_that_has_nothing`.

**Tried against it.** Without the wait, the first test's keeper frees both of its shards and says that it is serving. By reading, a member that answers with an old place only delays the peer, which asks another.
Outside a pool of over 64, a peer's heartbeat waits for its turn, and so "serving" can come up to 64 blocks later.
