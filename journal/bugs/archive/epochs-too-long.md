# An epoch could be too long to archive

**How it showed.** `found --epoch-blocks 1048576` was accepted. No such epoch could have been archived, so nothing would ever have been pruned.

**The cause.** An epoch's headers travel in one message, which has at most 64 MiB, and the settings allowed for 2 GiB.

**The fix.** An epoch has at most 32,000 blocks, which fits even if every header needs a descendant's votes. That is 32 times the default.

**The cost.** A genesis with longer epochs is refused.

**Test.** `harborline`: `an_epoch_that_is_too_long_to_archive_is_refused`.

**What was tried against it.** An epoch of 32,000 blocks, each with a next pool, a descendant's votes and a proof of 41 hashes, took 61,955,051 bytes with a small roster, and was decoded again. The largest roster adds under 1 MiB.
It was not sent over a link. By reading, a genesis is held to the limit both when it is made and when it is read.
