# `retire` counted on a voter whose clock was wrong

Found by a separate test of the fixes to membership.

**How it showed.** One voter of four had a clock that was 30 s off. Another firm retired its only voter with no `--force`, and the log stopped.

**The cause.** The check of the quorum took a voter that completed a handshake for one that would vote. Seats give no vote to a block that is over 10 s from their clock, and none while they catch up after a lost disk.

**The fix** (`operator/src/members/fitness.rs`). The check asks each voter for its clock and whether it may vote, by the new `Query::Fitness`. It compares that clock with a block that is proved fresh meanwhile, since the operator's own clock may be the wrong one.
Every change of seats or stake goes through this one check. The test is `a_voter_whose_clock_is_wrong_is_not_counted_on`.

The refusal also said "--force goes ahead" of resolutions that the seats of version 3 refuse. It now says that `--force` skips the check.

**The cost.** One proof of freshness for each such command. A voter whose clock is 8 to 10 s off still votes, and is not counted on. Bookings are untouched.

**A wrong guess.** That the signers of recent certificates would show who votes. A certificate stops at 134 seats, so a sound voter that is far away may be in none, and an heir is in none until it has seats.

**What is left.** Release 9647447a ignores the question, so its voters count as sound if they answer at all. A voter can also lie, as it can by not voting later.
