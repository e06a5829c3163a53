# After every keeper had restarted, no recent height could be read

**How it showed.** A read or a later page at one of the last 64 heights was refused once all of the shard's keepers had restarted.

**The cause.** A keeper has its older trees, and the proofs of each height's entry, only in memory.

**The fix.** When no keeper has one of the last 64 heights, the client reads at a later one and takes back the writes since. A key's proved history names the block that wrote what it held then.
For a page, the blocks since show which keys were deleted. So HTTP, watches and the freight routes have it too.

**The cost.** None while a keeper has the height. Otherwise a history and a block for each key that has changed, and for a page up to 64 blocks besides.

**Tests.** `harborline`: `a_recent_height_can_be_read_after_every_keeper_has_restarted` and `a_folder_is_listed_as_it_was_at_a_recent_height_after_every_keeper_has_restarted`.

`sim`: `every_recent_height_reads_as_it_was_after_all_keepers_have_restarted` holds rows and small pages against the model, after random writes and deletes. That found nothing wrong.

**What is left.** An imported row is in no block, so it is refused if its first write came since: `an_imported_row_that_was_written_over_reads_as_it_was_after_all_keepers_have_restarted`.
A transaction's own reads need a keeper's proof, so it runs again at a later height.

**Why the imported row is open.** Once its first write is folded and stored, the row is on no keeper's disk, and its leaf keeps only the heights of earlier writes. Only the root of an earlier tree commits to its value, and no proof against that root outlives a restart.
So a client has nothing to work from, and to believe a keeper's word would let one liar forge the row. A cure has each keeper store the row with such a proof before it stores the first write, and hand both to a keeper that copies the shard.
That takes a new kind of record on disk and a new question on the links. It has not been written. The read is refused, and is never answered wrongly.

**Not taken.** Storing those trees and proofs. A keeper writes every five seconds, so after a kill it would still lack the newest heights, and no seat keeps an old shard table to prove them by.
