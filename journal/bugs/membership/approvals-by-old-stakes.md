# `status` counted a resolution's approvals by old stakes

Found by a separate test of the operator's tools.

**How it showed.** After a firm had left, `status` said that 3 of the 5 needed approved an expulsion. The fourth approval carried it.

**The cause.** The log stores the count of the last approval, and only the command line counted again.

**The fix.** The one function that shows a resolution counts it. The test is `a_gateway_counts_a_resolutions_approvals_by_the_present_stakes`.

**The cost.** While a resolution is open, a peer outside the pool fetches the list of brokers for `/v1/governance`.
