# A switch of protocol versions could stop the log

Found by a separate test of the operator's tools.

**How it showed.** `--force-switch` passed just after one of three ready voters had died, and the log stopped at the switch. And with stakes of 6, 6 and 6 ready, 2 not ready and 7 absent, the ordinary switch left 133 seats. Both logs went on once the last voter had upgraded.

**The cause.** The commands' check of the quorum passed over a forced switch, and the log's own check goes by heartbeats. The ordinary switch asked for two-thirds of the stake, and not for a quorum in every draw.

**The fix.** The commands' check takes the voters that are not ready for unseated, and calls the rest. From version 3, every switch needs a quorum in every draw. The tests are `a_switch_is_not_forced_on_the_word_of_a_ready_voter_that_has_died` and `a_switch_by_nine_tenths_never_leaves_the_log_without_a_quorum`.

**The cost.** None for bookings.

## What is left

The switch to version 3 is decided by the rules of version 2, which are frozen: `the_switch_from_version_2_never_leaves_the_log_without_a_quorum` is expected to fail. A voter can also die between the resolution and the switch.
