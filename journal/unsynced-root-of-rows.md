# The rows' file was written on a root that might not be durable

**How it showed.** By reading, and then in a trace of its system calls: a file that was opened again was written before any sync.

**The cause.** A kill between naming a root and syncing leaves that root only in memory. The next start reads it, and takes the space of the root before for free. A power cut amid the next write
then brings the older root back with its rows written over, and the keeper fetches them all again. Nor was a new file's name synced.

**The fix.** `RowFile::open` syncs the folder and the file. `the_root_that_is_found_is_made_durable_before_anything_is_written` watches the calls with `strace`, since this file has no simulated disk.
`a_root_is_named_only_between_two_syncs` now expects those two syncs as well.

**The cost.** Two syncs at a start.
