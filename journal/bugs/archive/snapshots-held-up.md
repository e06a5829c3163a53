# One keeper held up every shard's first snapshot

**How it showed.** Beside a liar with 20 idle peers, 1 shard of 64 had a snapshot after 60,000 blocks. With no liar, all had one after 2,114.

**The cause.** Only two snapshots were under way at once, and one that was withheld kept its place for 12,000 blocks, and then for four times as long. Turns went by peer, so idle peers bought more of them.

**The fix.** A snapshot keeps others waiting for 256 blocks at most, and only on its first try. Turns go by broker, from the one that was last asked, so neither more keys nor leaving and coming back buys another. Brokers with no stake come last.

**The cost.** Large honest snapshots can overlap. A liar's turn still holds up its own shard, for two heartbeats' lives.

**Tests.** In `proofs`, `tests/rules/custody/`: `a_liar_that_withholds_snapshots_does_not_keep_every_shard_from_its_first` and `a_liar_with_one_peer_delays_the_first_snapshots_by_no_more_than_two_of_its_turns`.

**Tried against it,** by reading: new keys, or leaving and coming back, give a broker no second turn. Each lying broker's turn is still four times as long as the last, up to 64 times the first.
