# After every keeper had restarted, no recent height could be read

**How it showed.** A read or a later page at one of the last 64 heights was refused once all of the shard's keepers had restarted.

**The cause.** A keeper has its older trees, and the proofs of each height's entry, only in memory.

**The fix.** When no keeper has one of the last 64 heights, the client reads at a later one and takes back the writes since. A key's proved history names the block that wrote what it held then.
For a page, the blocks since show which keys were deleted. So HTTP, watches and the freight routes have it too.

**The cost.** None while a keeper has the height. Otherwise a history and a block for each key that has changed, and for a page up to 64 blocks besides.

**Tests.** `harborline`: `a_recent_height_can_be_read_after_every_keeper_has_restarted` and `a_folder_is_listed_as_it_was_at_a_recent_height_after_every_keeper_has_restarted`.

`sim`: `every_recent_height_reads_as_it_was_after_all_keepers_have_restarted` holds rows and small pages against the model, after random writes and deletes. That found nothing wrong.

**What is left.** An imported row is in no block, so it is refused if its first write came since. A transaction's own reads need a keeper's proof, so it runs again at a later height.

**Not taken.** Storing those trees and proofs. A keeper writes every five seconds, so after a kill it would still lack the newest heights, and no seat keeps an old shard table to prove them by.
