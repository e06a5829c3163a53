# A stall was judged by the wall clock alone

Found by a separate test of the core, with clocks that libfaketime had set wrong.

| the clock | how it showed | the fix |
| --- | --- | --- |
| ten minutes slow, or right after the log's dates had run ahead | 45 s into a stall, health was 200 and nothing was logged | A block is at least as old as the time since it came |
| 30 s fast | `stop` took the log for stuck, skipped its check, and let a retired voter with 50 seats go | `stuck` has `may_be_moving`, and `stop` then makes its check |
| 30 s fast | health said only that the log was stuck, just after a write was saved | It also names the clock as a possible cause |

The cause was that a block's age was the machine's time less the block's date. The tests are in `harborline/tests/federation/wrong_clocks.rs`.

**A wrong guess.** To go only by when the block came looked right, and would pass a fast clock. But a peer that a liar feeds old blocks, one a second, would then be healthy.
Blocks cannot tell those two apart, but a lease can: it ties a moment of this machine's to the date of a block that was made then.
So while a gateway has a lease, it also reckons a block's age by the log's clock. A fast clock fails health only for the seconds until it has one, and `doctor` still names the clock.

**The cost.** In a stall, `stop` of a peer that started under 5 s ago waits for one more question.
