# `stop` let a needed voter go because it was slow to answer

Found by a separate test of the core.

**How it showed.** A retired voter was paused for just over a second while `stop` ran. `stop` exited with 0, and a log of three firms stalled.

**The cause.** `stop` took any failure to get the peer's status for a peer that was not running, and skipped its check.

**The fix.** A peer runs if it holds its folder's lock. If such a peer gives no status, `stop` asks the log about it, and takes it to have pieces of the archive. The test is `a_retired_voter_that_is_slow_to_answer_is_not_let_go`.

**The cost.** Stopping a frozen peer takes one more question to the log, and 10 s if no member answers. An enrolled peer can still always be stopped.

**A wrong guess.** The first fix took unreadable settings for a slow peer too, and `stop` then failed. A separate test of the fix found that.
The second let any peer with such settings go, and another test stopped the log that way. `stop` now asks the peers that genesis names. The test is `a_slip_in_a_retired_voters_settings_does_not_let_it_go`.

**When no one answers.** If the peer was silent and no member answered either, as when all of its folder's contacts had gone, `stop` still took it to be enrolled. A peer now keeps the empty file `seems-revoked` in its folder while its
status would say so, and `stop` goes by that file when it gets no status. The test is `a_frozen_voter_that_knew_of_its_retirement_is_not_let_go_though_no_member_answers`. The cost is one look at a file every 2 s.

**What is left.** A peer that froze before it learned of its retirement, with no member in reach, has the folder of an enrolled peer. To refuse there would keep every enrolled peer that hangs offline from being stopped.
