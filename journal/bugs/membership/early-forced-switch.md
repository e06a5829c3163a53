# A switch that was forced early called no voter

**Found by** a separate attempt to break the fixes of membership, on real peers.

**How it showed.** Two firms of four were ready, and one of those died. `--force-switch` passed with no warning. A third firm upgraded, the log counted three as ready, took the fourth's vote, and stopped.

**Cause.** While the registry showed too few ready, the guard returned before it called anyone.

**Fix** (`operator/src/members/quorum.rs`). It calls the ready voters then too. The log will switch as soon as just enough seem ready, so the guard refuses if any of those would not vote.

**Test.** `a_switch_is_not_forced_early_while_the_log_would_count_a_dead_voter_as_ready`.

**Cost.** One ready laptop that has just been shut makes an early `--force-switch` wait, or need `--force`. Bookings are untouched.

**Wrong guess.** The earlier fix's, that an early resolution is safe because the log itself waits. The log waits by heartbeats, which outlive their peers.

## What is left

A ready voter can die after the resolution, and no command runs then. Only the log could see that, and the switch to version 3 is decided by version 2's rules, which are frozen. Nothing was tried for later switches.
