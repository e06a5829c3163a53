# Two drafts differed when no salvage proved a pool

**Found by** trying to break [an earlier fix of differing drafts](recovery-that-could-not-finish.md#the-same-salvages-made-two-drafts).

**How it showed.** Every survivor had skipped part of an epoch that was not archived. One had seen that epoch's pool, and listed its members as holders of old blocks. Another had not, and `accept` refused the mixed copies.

**Cause.** A draft used what its own peer knew, beside what the salvages prove.

**Fix** (`Heap::seated`). It uses only the salvages. If they do not prove some unarchived epoch's pool, every voter may have been in it, and all are listed after the members that are proved.
The list has a bound, so those whom most salvages name come first. A liar can change only that order.

**Test.** `protocol`: `survivors_that_all_leapt_in_an_unarchived_epoch_draft_the_same_genesis`, which was expected to fail. `a_drafter_lists_the_holders_that_it_knows_though_no_salvage_proves_them` still holds.

**Cost.** In that case more peers are asked for old pieces, and the draft [differs from 9647447a's](releases-draft-differently.md).

**Wrong first try.** To leave the pool out of both drafts made them agree, and left that epoch's holders unasked.
