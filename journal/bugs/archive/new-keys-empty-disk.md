# A peer with new keys was taken to hold what the old one did

**How it showed.** Four brokers each ran `enrol --replacing` at about the same time, and left the old peers running. Every row became unreadable, while `status` said "200 sound places".

**The cause.** The new peer has the old one's number, so the log took it for a full keeper and for the holder of the old posts. It had forgotten the old address.

**The fix.** New keys relieve a peer's posts, which keep the old address until heirs have all that they do. Its shards count as unfilled. `enrol --replacing` refuses as [`revoke` does](retired-too-soon.md) if rows have no snapshot,
and `stop` refuses for the old peer while it is needed.

**The cost.** A peer whose `data` was moved to its new keys copies its part of the archive once more.

**Tests.** `proofs`: `a_peer_with_new_keys_is_not_taken_to_hold_what_the_old_one_did`. `harborline`: `rows_outlive_a_change_of_every_peers_keys_while_the_old_peers_keep_running`.

**Tried against it.** In `every_shard_and_vault_can_be_rebuilt_though_rogues_and_the_honest_keep_changing_their_keys` the rogues' seeds have changes of keys too, as often as every few blocks. All of 1,000 passed.
The reverse case, the same keys under a new number, [did lose pieces](enrolled-again.md).
