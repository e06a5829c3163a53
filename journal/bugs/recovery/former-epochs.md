# The archive from before a recovery was never repaired

**How it showed.** After a recovery, four peers lost their `retired-` folders one by one, each while the others were serving. An old booking's history and receipt were then gone for good.

**The cause.** [Survivors served their old pieces](abandoned-archive.md), but no one took them over. No record said who had them either, so only the members of two pools were asked.

**The fix.** The recovery's registry files each old epoch in a new vault, ahead of that vault's own, as a third kind of bundle. From there the archive's ordinary rules fill, audit and repair it.

- Its digest is the log's root at its last block, which the old registry had, so it needs no old roster or vote. The unfinished last epoch is filed too, and so are those of earlier recoveries.
- It counts as safe at once, so one that is lost holds up no new epoch. No place is sound without it, so `status` says when the old folders have been copied.
- An empty block, or one that the recovery gave up as lost, is filed as a blank. Otherwise one such block would keep its whole epoch from being repaired.
- Each vault lists its **elders**: the old archivists of its bundles, and the old seats if one was not yet safe. Archivists, keepers and clients ask them, and the new archivists, besides the pools.

**The cost.** The old blocks are stored once more, at four times their size, and moved once at the pace of a backlog. The genesis has 32 bytes more for each old epoch, and four for each elder.
`status` shows few sound places after a recovery until that is done, and for good if an old epoch is lost, as it does for any lost epoch.

**Tests.** `harborline`: `a_history_from_before_a_recovery_outlives_the_loss_of_each_disk_in_turn` and `the_new_archive_takes_over_the_blocks_of_two_recoveries_and_repairs_them`.
`proofs`: `every_old_block_is_in_one_former_epoch`. `protocol`: `a_recovery_files_every_old_epoch_and_a_lost_block_spoils_none`.

**What it does not do.** The old snapshots are not taken over, since each shard makes a new one. The folds in an old block with no transactions are only on the old disks.
No test has so many peers that an elder is outside every pool.

An epoch of which a block is lost, and not among the last 128, is [gleaned](gleaning.md) instead.

**Not taken.** Having each new peer copy the old pieces by itself. That needs a second set of rules for who holds what, and when it may stop.
