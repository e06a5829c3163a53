# A closed log that is recovered cannot prove the successor that it has named

Found by a separate test of the operator's tools. It is open.

**How it showed.** Two firms' machines were lost between naming a successor and `resolution prove`, and the others recovered the log. `sign` then refused the proof as another federation's. A new export founds another identity, which the log can no longer name.

**The cause.** A successor's genesis names the identity that the closed log had at the export. A recovery keeps the name, and changes that identity.

**Why the obvious fix is wrong.** `sign` could take a proof from any log whose genesis lists that identity among its predecessors. But anyone can found such a log, and have it name any successor. The proof would have to carry each earlier genesis, and show that its brokers signed the next. That is a new format of the proof, and was not tried.

**Test.** `a_closed_log_that_is_recovered_still_proves_the_successor_that_it_has_named` is an expected failure.
