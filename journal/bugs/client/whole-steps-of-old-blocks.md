# A watch and a history took 32 old blocks at once, or none

**How it showed.** By reading, and then in tests. A watch that resumed from further back than keepers reach never got on, if 32 blocks took longer to rebuild than the client's patience: each try failed, and the next began at the same block.
Webhooks and freight's feed rest on a watch. And a step of such a watch, or a page of `/v1/history`, held every row of its 32 blocks. A rival can fill each with 8 MB for one folder or one key, and JSON makes up to six times that of it.

**The cause.** Both were measured only in blocks, and a watch threw away what it had rebuilt when a later block failed.

**The fix.** A watch's step ends with the last block that it could rebuild, and fails only if that is none. It also ends with the block that takes its rows past 4 MB. A history's page ends with the block that takes it past 1 MB, and its `next` says so.
A history also hashed a whole transaction again for each of its writes to the key, of which there can be 1,024. It now does so once: `a_transaction_is_hashed_once_however_often_it_writes_a_key`, which fails without that.

**Tests.** `a_watch_gets_through_old_blocks_that_come_too_slowly_for_a_whole_step`, `a_watch_takes_a_rivals_old_rubbish_a_few_megabytes_at_a_time`, `a_history_that_a_rival_has_filled_comes_a_megabyte_at_a_time`.
The last two check the bounds with a few megabytes. No peer was run out of memory.

**The cost.** A step that ends early drops up to seven blocks that were on their way, and a page three. A watch that meets a block which is lost gives the changes before it first, so its error comes one patience later. Neither was measured.

**Tried against it,** by reading. A step ends only between blocks, so its place leaves nothing out. A fork is sticky, so the next step gives the error that this one kept back. A search for a ticket already keeps the blocks that it has rebuilt.
An appointment's history is not paged, but only its own broker can write that key.
`a_new_watch_from_the_end_of_a_step_that_was_cut_short_misses_nothing_and_repeats_nothing` tests the place. A page of a history takes its `next` from its last row, and every height that is listed has one, but for 0, which is on no page.
