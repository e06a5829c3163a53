# Damaged journals put sound blocks and rows out of reach

**Who found it.** A separate test of the promises that no record of clients' requests reaches.

**How it showed.** With one flipped bit in each voter's journal, `--trust-disk` made no block, no row could be read, and a recovery refused. Running release 882db9df for five seconds after the switch to protocol version 2 did the same to every journal.

**The causes.** The ledger's state came only from a journal or from another member. And the journal's version did not rise at the switch, so 882db9df took the entries that it could not decode for damage.

**The fixes.**

- A member that lacks the state in a log that stands still recomputes it from the blocks (`node/replay.rs`). Old blocks are pruned, so the store also keeps two spare snapshots (`store/spares.rs`), and reads any that is left in a damaged journal.
- The journal's version follows the protocol's (`version::wal`), and rises before the first roster of a new version is stored.
- An entry that passes its checksum and cannot be decoded stops the start, and the journal is left alone.

**Tests.** `sim/scripts/lost_journals.rs`, `store/tests/versions.rs`, and `a_sound_entry_that_cannot_be_decoded_is_not_taken_for_damage`.

**The cost.** Every fourth snapshot of a member is written twice, on the journal's thread and with no sync. After a switch that this release makes, 9647447a refuses the folder too.

**Wrong guesses.** To replay from genesis, as `audit` does, serves only a young log: old blocks are in the archive, and only the lost registry says who holds that.
To label every journal of protocol version 2 anew would have shut out 9647447a, which operators may still go back to.

## After every office was replaced

A separate test of the operator's tools replaced all four offices of a young log, and then damaged every journal. Nothing moved, and a draft found no state.
No spare was written in the first 512 blocks, since genesis was thought to do, but a peer that has joined lacks the first headers. And a replay asked only each block's own seats, which had retired.
A member's first snapshot is now a spare too, and a block that its seats do not give is asked of the present members' archives. That costs one more write in a peer's life, and eight queries a try during a replay.
The test is `a_log_whose_first_office_has_retired_goes_on_though_every_journal_is_lost`. The first guess was that the second change was enough, and the test still failed.

## A state in each file of blocks

In release 0.2.0 a pruned log still stopped for good if every member lost its WAL and both spares, which were never synced.

**The fix.** A member puts the first snapshot of each range of 1,024 blocks into that range's `blocks-N` file (`store/block_store/states.rs`). The sync that comes before each swap of the WAL covers it, and the scrub checks it.
A damaged one is written again at the next swap. The last three files are never pruned, and by default six or more are kept. The spares go once the first such state is synced.

**Why there.** A replay needs a state and every block since. The newest of those blocks are in no archive: they are only in the members' `blocks-N` files. So no place for the state can outlast those files to any purpose.
With a state in each file, the log can be recomputed whenever its blocks are there.

| option | why not |
| --- | --- |
| An item of each epoch's bundle | Only the lost registry says who the archivists are, and among 20,000 peers the pool holds about a twentieth of a vault's places, where a quarter is needed. It would also code and move tens of megabytes at each epoch's edge, and be kept four times over for good |
| A bundle that replaces the last, like a shard's snapshot | That bounds the disk, but has the same trouble of finding it, and needs new rules in the registry |
| Replay from genesis out of the archive | It needs no storage, but an idle year has 37 million blocks |
| Sync the spares, or add a third | They would still be files that can go while the blocks stay |

**The cost.** Nothing is sent, and nothing happens at an epoch's edge: a member swaps its WAL at heights that its key sets.

| | one state | beside |
| --- | --- | --- |
| four idle firms, 64 shards, measured in the first epoch | 21 KB | about 1.8 MB of headers and pieces in the same file |
| the same with 1,024 shards | 199 KB | the same |
| 20,000 peers at the peak, by arithmetic from [a member's WAL](../../../docs/design/scale.md) | up to 100 MB | eight such snapshots that the member writes to its WAL and syncs in those 1,024 blocks |

So a member writes nine snapshots in 1,024 blocks where it wrote ten, and syncs nine where it synced eight. States are pruned with their files, so an idle log holds about seven, where it held two spares.
A state grows by about 1 KB for each vault in use, and by 32 bytes an epoch. A peer that is a member for an epoch and a half holds two or three until those blocks are pruned. While the archive is behind, states stay as the blocks do.

The new item begins when the WAL's label rises to version 4's, since 0.2.0's scrub would take it for damage.

**Tests.** `lost_journals.rs` on real peers keeps only the files of blocks, rosters, the archive and rows. One test has a member that joined late, and one has four that have pruned. That one takes over ten minutes, so it runs only with `--ignored`.
Both fail on 0.2.0. The simulation has the pruned case in every run, and `store/tests/states.rs` has power cuts and damage.

## What is left

On a log that switched under 9647447a, 882db9df still sets the journal aside. So it does on a peer that was outside the pool from its start until the switch. The log then resumes with `--trust-disk`.
Until its peers are ready for version 4, a log has only the spares. A salvage does not recompute the state, so its peer must have run first.
