# After a recovery, the import could not fill a shard

**How it showed.** A reviewer imported rows, recovered the log before their first snapshot, and deleted `rows` at every keeper. The shard stayed unreadable, though each founder still had `rows.imported`.

**Cause.** A keeper took the import only if it hashed to the shard's root in genesis. A recovery's genesis has the roots of the old log's last block.

**Options.** The first genesis has the right root, but it is in a `retired-` folder that an operator may delete. The import's file could hold its own root, but that proves no more than the checksums that the file has already.

**Fix.** After a recovery the keeper goes by those checksums. The blocks from before the recovery then bring the shard to a certified tree, as they do for a shard that began empty, and nothing is served before that tree's root matches.

**A wrong guess** was that replaying those blocks would need new code.

**Cost.** A keeper with another federation's `rows.imported` in its folder would start from that file again after each failure, until the file is deleted.

**Tests.** `the_import_fills_a_shard_whose_rows_every_disk_loses_after_a_recovery` was an expected failure. `the_import_fills_a_shard_through_the_archived_blocks_of_two_recoveries` goes past the 128 blocks that a recovery hands on.
