# A genesis that was waited for, and pages of a history that did not join

Both were found by reading, and each test failed without its fix.

| how it showed | the cause | the fix | the tests |
| --- | --- | --- | --- |
| `Client::block` at height 0, or where a recovery began, waited out its patience and said that no peer holds it. So did a receipt for that height, over HTTP and on the command line | It asked for the pieces of a body, and a genesis has none | A genesis, of this federation or of one that it was recovered from, is a block that holds nothing. The receipt is "no such write" | `genesis_is_a_block_that_holds_nothing`, `no_write_is_found_at_the_height_where_any_recovery_began` |
| Pages of a key with over 10,000 writes could leave heights out between them. `harborline history` joined them, and called them "the newest" | Each page has a proof of its own, and keepers forget the oldest heights as the key is written. `complete` was false, but spoke only of the start | A page's `gap` says that writes after `after` may be left out. The command then drops the pages before it | `pages_of_a_history_are_not_joined_across_writes_that_were_forgotten_between_them` |

**The cost.** `/v1/history` has one more field, and the command line needs a gateway that gives it. `gap` is also true if `after` is the very last height that was forgotten, since no proof shows that.
Its test gives the paging a short list of heights. No federation was run for 10,000 blocks.

**Tried against them.** An empty genesis would have made `Client::changed_anything` say "no" of an imported row's position, which it cannot know. It now refuses a position that is of no transaction.
The searches for a request key's first value and for a facility's owner already leave height 0 out. The audit and `/v1/blocks` never asked for a genesis's body.
A recovery's origin is the height after its last kept block, and no genesis is valid otherwise. So no block that holds a write is ever taken for a genesis.
