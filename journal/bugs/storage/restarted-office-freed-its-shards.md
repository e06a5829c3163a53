# An office that had been off freed the shards that only laptops kept

**Who found it.** A separate test of the storage fixes, before their release.

**How it showed.** Each of four offices was stopped for two epochs, in turn. When the laptops closed later, 17 to 29 of 80 confirmed keys could not be read.

**The cause.** An office [keeps precarious shards](laptops-took-the-rows-home.md), but only the whole registry says which those are. Its laptops had taken its seats, so it started outside the pool, knew of no precarious shard, and freed them all.

**The fix.** A voter frees nothing without the whole registry, unless it has a proof that it is a standby voter (`node/own_entry.rs`). Back in the pool, the office brings those shards up to date.

**Test.** `outside_the_pool_a_laptop_frees_shards_and_an_office_that_was_away_does_not`.

**The cost.** A voter outside the pool asks for its broker's account each time its place changes. A regular voter that is seldom drawn keeps the shards that it has handed on until it next has a seat.

**Wrong guess.** That a proof of place shows whether a voter is a standby one. It has no account, so every laptop would have passed for an office, and never freed a shard.
The test at first killed the office, and passed without the fix. It fails without the fix once the office is stopped cleanly, and so says that it is going.
