# One bad sector refused a salvage for ever

**Who found it.** A separate test of the storage fixes, before their release.

**How it showed.** With one offset of `rows` that always gave EIO, `recover salvage` said "Try again" each time, and named nothing. A recovery needs salvages from two-thirds of the stake, and often follows just such a fault.

**The cause.** The [fix for passing read errors](read-error-erased-a-shard.md) refused any salvage during which a read had failed. The wrong guess was that every such error passes.

**The fix.** The refusal names each shard, the file of rows, or the blocks. `--skip-unreadable` leaves those out, with a warning. A header that cannot be read then counts as damaged, so a salvage whose tip is below its journal's floor vouches for no round. The draft still refuses if that loses anything.
The read that lists a shard is now also the one that is checked, so no error can fall between two reads.

**Test.** `a_salvage_names_what_it_cannot_read_and_leaves_that_out_only_if_told_to`.

**The cost.** One flag. A mere warning would not do: a salvage is given once, so a passing error would leave a shard out for good.

**What is left.** A lasting error under the journal itself refuses a salvage, with the flag too.
