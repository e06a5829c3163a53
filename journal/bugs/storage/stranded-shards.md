# A revoked peer that was enrolled again freed the only copy of its shards

**How it showed.** The only keeper of some imported shards was revoked with `--force` before they had snapshots. Its card was enrolled again, and it deleted them.

**The cause.** A keeper freed whatever its entry did not list. That rested on the registry letting no keeper go too soon, but a revocation lets it go at once.

**The fix.** Every excerpt shows which shards the archive can rebuild, and a keeper frees no other, however it came to have it. Rows that are kept but not served are no use, so the
broker's account also notes which such shards a revoked or replaced key held, and gives them back when that key is enrolled again. Its heirs then copy them.

**The cost.** A bit for each shard in every excerpt. An account has up to 4,096 such notes of 34 bytes, only in a federation that began with rows. A shard that is kept so is freed at the
peer's next change of place, or its next start.

**Tests.** `sim`: `a_revoked_peer_that_is_enrolled_again_keeps_the_only_copy_of_its_old_shards`, which now also waits for the heirs' copies. `protocol`: `a_keeper_frees_no_shard_that_the_archive_cannot_rebuild`.

**A break.** A key that was revoked again before it had said that it held those shards never got them back, since shards that a peer was still filling were not noted. They are now, which also covers
a revocation just after new keys. `proofs`: `a_key_gets_the_only_copy_of_its_shards_back_however_often_it_is_revoked`.

**Not taken.** Letting a peer claim the shards that it finds on its disk. Any liar could then put itself on every list.
