# Retiring the relays stopped the log at the next restart

Found by a separate test of the core, with three of five firms behind NAT.

**How it showed.** The two offices that relayed were replaced and retired, as the runbook says. Health stayed 200, since the links that existed went on. After all peers had restarted, no block was made again.

**The cause.** The [check for a quorum](commands-that-stopped-the-log.md) called the voters as they were, through the relay that was about to go.

**The fix.** A voter whose `address` names a relay that the change takes away, and none that stays, counts as an empty seat afterwards. That covers `retire`, `revoke`, `leave` and a resolution that removes a firm.
The test is `the_last_relay_of_a_needed_voter_is_not_retired`.

**A wrong guess.** The first fix counted only the voters of the relay in hand. A separate test of it retired three relays ten seconds apart, each still running, and all passed. Voters that have no enrolled relay already now count too.

**The cost.** The registry does not say who relays. So taking away any peer that can be dialled reads every broker's peers once.

**What is left.** A relay that stays is not called, so one that is enrolled and dead still counts. Peers behind NAT whose seats the log can spare are cut off with no word to the relay's operator.
