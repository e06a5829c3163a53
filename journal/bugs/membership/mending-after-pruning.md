# Once shelves were pruned, a wiped peer could not mend for hours

**How it showed.** With the default epochs and a log past height 8,000, a peer that lost its disk said `mending` for thousands of blocks, and fetched nothing.

**The cause.** It begins with the header that opens its oldest epoch, and takes that only with a proof that the tip extends it. The proof for block 3,000 needs the hash of the first 2,048 blocks.
Peers looked for it in block 2,047, which all had dropped, and not on the edge of block 3,000 itself. So every answer came without a proof.

**The fix.** Whoever proves that one header extends another looks on the edges of both. That goes for a header that is asked for, and for a bare proof of consistency.

**Test.** `an_empty_disk_is_mended_after_the_others_have_pruned_their_shelves`, which ended with `peer 0 is mending height 3001`.

**The cost.** Up to three more reads of a header, for a hash that was not found before.

**What was tried against it.** The script passed on five other seeds. Other heights of the floor were not tried.
