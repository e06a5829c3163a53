# An owner ruled on an appointment that the console had not shown

**Who found it.** A separate test of the console, in Chromium on four real peers.

**How it showed.** Approve, under the text of a request for one hour, approved the five hours that it had been moved to. A stale mark undid a colleague's.

**The cause.** A ruling named no version.

**The fix.** Each ruling sends the version on screen as `replaces`. The board has no versions, so a visit that is opened there has no buttons until it is read. A second ruling that is entered before the first is
on screen takes the new version only if the sequence has risen by one, to the state that the first asked for.

**Tests.** `test_an_approval_is_of_the_request_that_was_shown`, `test_a_mark_follows_the_gates_own_and_undoes_no_colleagues`.

**The cost.** One more read for such a second ruling.
