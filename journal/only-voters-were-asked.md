# Only a block's voters were asked for its state

**How it showed.** Three real peers of four came back with damaged journals, and were given `--trust-disk`, as the runbook says. The fourth had everything.
Every round was skipped from then on, through restarts too, and `status` said that enough seats were up but agreed on no block.

**The cause.** A member that lacks a block's state asked only the members whose votes are in that block's certificate. A certificate has little more than 134 seats,
so here it had just the three. They asked each other for good. With the fourth among the voters, the same run went on at once.

**The fix.** After eight questions in vain, a member asks any member of that block's pool. Answers are checked as before, so no one is trusted more.

**Tests.** `sim`: `peers_that_signed_the_last_block_and_lost_their_data_get_its_state_from_one_that_did_not_sign`, and on real peers `outside/keys/cases/survivor_is_not_asked.py`. Both fail without the fix.

**Tried against it.** Fifteen times, all four peers were killed under load, and three came back on trust with empty or old disks. The log went on each time, with every confirmed booking.

**The cost.** A member that needs over eight questions, as for a large snapshot, may then ask one that is behind too, and wait for it in vain. That was not measured. No format has changed.
