# The rows' file was written on a root that might not be durable

**How it showed.** By reading, and then in a trace of its system calls: a file that was opened again was written before any sync.

**The cause.** A kill between naming a root and syncing leaves that root only in memory. The next start reads it, and takes the space of the root before for free. A power cut amid the next write
then brings the older root back with its rows written over, and the keeper fetches them all again. Nor was a new file's name synced.

**The fix.** `RowFile::open` syncs the folder and the file. `the_root_that_is_found_is_made_durable_before_anything_is_written` watches the calls with `strace`, since this file has no simulated disk.
`a_root_is_named_only_between_two_syncs` now expects those two syncs as well.

**The cost.** Two syncs at a start.

## Two syncs that failed cost every shard

**How it showed.** With `strace` making two syncs in a row fail for lack of space, the file opened again with no shard at all, not even one that neither write had touched.
The keeper claims nothing false, but must fetch all its rows again, and its copy of an imported shard may have been the only one.

**The cause.** It is the same one, without a restart between. The sync after the naming of a root failed, so the root was named in the file but held by no one. The next write took its space, and
failed before it had named another. A start then found the newest root written over. A kill amid that next write would do as well.

**The fix.** After such a failure, the next write first blanks that root's page and syncs, and goes no further if it cannot. The test is `syncs_that_fail_on_a_full_disk_cost_no_rows_that_were_stored_before`, which fails
each of the two writes' syncs alone, and two pairs of them.

**The cost.** One more sync after a failed one.

**Tried against it.** Nothing broke it.

- By reading: space is given out only by `put` and cut off only by `sweep`, and every write sweeps first and ends at its first error. The page that is blanked is the one that the failed commit wrote, and never that of the root
  in use, whose extents stay held. If the blanking or its sync fails, the write ends before anything is freed, and the next one blanks again. A restart before the blanking finds the failed root whole, and syncs it.
- With `strace`: the sync after a root's naming, that and the next sync, or the seventh sync was made to fail, each with every one of the 4th to 14th writes failing too, the blanking among them. The other shard was whole whenever the file
  could be opened. In 6 of those 33 runs the failure fell on the opening's own sync, which refused.

## What else was tried

- By reading: every extent is held to its checksum when the file is opened and when it is merged. A read of part of a sheet is not, but a keeper serves only what hashes to a certified root, and says that a shard is
  filled only once it serves it. A flipped bit in the newest root's page brings back the root before, with its own marks. A failed write closes all of that keeper's shards, so no mark in memory stays ahead of the disk.
  An import gives its mark with its last rows. A salvage's word for its shards rests on marks and checksums, and on no root.
- Not tried: a real full disk or power cut, and a system that drops the page whose sync failed, followed by a restart and a power cut.
