# A command that had saved its order said that it had saved nothing

**How it showed.** `enrol` and `rekey` exited with 1 if the grant of the sealing keys failed after their order was saved.

**The cause.** An error's exit code came from its last step alone.

**The fix.** An error that follows a step which saved something is marked `Unfinished`, says what is left, and exits with 6, as a `book-csv` that is done in part does. One that is undecided still exits with 4.

**Its siblings.** A `rekey` whose order is refused after the new key was granted the old ones. Either command, if the root key stays enrolled as a peer. An order that was undecided, and was then hidden by a later error or given again.
A `join` whose peer cannot start, `token revoke` when it cannot list what went with the token, and `resolution propose` or `sign` when the file is written and cannot be shown.

**Tests.** `an_enrol_whose_grant_fails_does_not_say_that_it_saved_nothing`, `a_rekey_whose_grants_fail_does_not_say_that_it_saved_nothing`, `a_join_whose_peer_cannot_start_does_not_say_that_it_saved_nothing`.
The first two enrol the root key with another broker, so that its grant is denied. The other siblings have no test.

**What was tried against it.** Two more cases exited with 1. `facility put`, `trailer put` and the two `receipt` commands did if their answer could not be printed, as into a closed pipe. They now exit with 0, as a booking does:
`an_edit_whose_answer_cannot_be_printed_does_not_say_that_it_saved_nothing`. A change of tokens or webhooks did if its answer was lost, and now exits with 4: `a_change_of_tokens_whose_answer_is_lost_does_not_say_that_it_saved_nothing`.

**The cost.** A script that took only 1 for failure must take 6 too.
