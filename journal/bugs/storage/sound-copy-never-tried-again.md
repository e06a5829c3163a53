# A sound copy was never tried again once a refill had begun

**Who found it.** A separate test of the core.

**How it showed.** After 30 s of read errors, three of four keepers set an imported shard aside. The fourth lost its disk while they copied from it. The shard was never served again, though three disks had every row.

**The cause.** `is_stuck` in `keeper/holding/catch_up.rs` is false while a copy is under way, and an imported shard's refill is never given up.

**The fix.** It has none of its own. [Mending](every-copy-damaged.md), which came after the find, reads the copy that is aside once the fellows have been asked in vain, whether or not a refill has begun.

**Tests.** In one run of the same case on real peers that mend, the rows and the booking were served 10 s after the fourth keeper came back empty. `protocol`: `a_sound_copy_that_was_set_aside_is_served_again_when_its_refill_breaks_off`. It was written after the fix, and was never seen to fail.
