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

## What is left

On a log that switched under 9647447a, 882db9df still sets the journal aside. So it does on a peer that was outside the pool from its start until the switch. The log then resumes with `--trust-disk`.
A pruned log cannot be recomputed if every member has lost both spares and its journal's snapshot. A salvage does not recompute the state, so its peer must have run first.
