# Keepers were let go on a liar's word

**How it showed.** Four brokers were founded with rows. A fifth, with no stake, enrolled keys that said "filled" of whatever they were given. The honest peers restarted in turns, and
146 of 200 imported rows were gone for good. Evening the load, or a drawn liar, did the same with no restart.

**The cause.** The registry let a keeper go as soon as enough others claimed its shard, and the keeper then deleted its rows. `status --wait` called a peer with no shards "serving", so the next restart followed at once.

**The fix.** No keeper is let go unless 134 places hold the shard's snapshot. Until then the spare ones stay listed and take up no place, so a successor still gets its shards. A shard with a spare keeper
is asked for its first snapshot from the third epoch. As the list then only grows, a broker may have one line for every four that are free, and the last 63 are for draws by stake.
A recovered registry is cleared of its old vaults before any keeper is let go, and not after. A peer is "serving" only by a registry that is from after its start and has it present,
and the block that takes its last "filled" gives it its next shards.

**The cost.** Spare keepers keep their disk and their feeds until the first snapshot. That snapshot comes earlier. A peer that starts while the log is stuck says "catching up" until the log moves.
A block in which a peer finishes filling looks at 64 shards, and not 4.
[Measured](../../measurements/cost-of-the-fixes.md) with the other fixes on 4 and 16 peers, a booking's wait and CPU stayed within noise.

**Tests.** In `proofs`, `tests/rules/custody/`: `a_broker_with_no_stake_cannot_have_every_true_holder_of_imported_rows_let_go`, `an_upgrade_in_turns_leaves_an_honest_copy_of_rows_that_have_no_snapshot`,
`evening_the_load_leaves_an_honest_copy_of_rows_that_have_no_snapshot`, `a_drawn_liars_word_does_not_cost_a_shard_its_last_honest_copy_before_it_has_a_snapshot` and
`a_broker_that_keeps_changing_its_keepers_leaves_room_for_the_others`. Four older tests of who keeps what now begin with snapshots.

**Not taken.** Counting the spare keepers against a shard's places is simpler, but then an honest broker's successor gets nothing, and retiring its old peer loses the copy.

**Tried against it.** The rogues' seeds were run with changes of keys as well, and nothing was lost. By reading, nothing came of a "filled" that arrives late, or of filling a shard's list from many brokers.
The four older tests keep all their assertions. A fifth, `a_drawn_keeper_has_long_to_fill_and_no_one_makes_way_until_it_has`, could no longer fail, since without a snapshot no one makes way. It now begins with one too.
