# An epoch could be too long to archive

**How it showed.** `found --epoch-blocks 1048576` was accepted. No such epoch could have been archived, so nothing would ever have been pruned.

**The cause.** An epoch's headers travel in one message, which has at most 64 MiB, and the settings allowed for 2 GiB.

**The fix.** An epoch has at most 32,000 blocks, which fits even if every header needs a descendant's votes. That is 32 times the default.

**The cost.** A genesis with longer epochs is refused.

**Test.** `harborline`: `an_epoch_that_is_too_long_to_archive_is_refused`.
