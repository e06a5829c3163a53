# Interfaces that disagreed about how a request ended

Found by a design review, and by separate tests of freight and of the fixes for repeats.

| seen | cause | fix |
| --- | --- | --- |
| Editing another's facility exited with 1, and not 5. The command line and the console matched messages | A refusal had only a status and words | A `Refusal` holds a `client::Kind`, from which its status follows. `Problem` carries it |
| TypeScript retried a forked log's stream for ever | An `error` event had only words | It has the kind and the status, and its response keeps `Retry-After` |
| `writes_total` stayed at 0 while writes failed, and left out batches and plans | It was counted inside the layer that makes `unknown`, and only from a `result` | The outermost layer counts each write, and each row |
| `evict-all` was `done`, and exited with 0, with appointments left | There was no other result for it | It is `partial`, and exits with 6 |
| A sheet that had booked rows exited with 3 if another was taken | `taken` was left out of the rule for 6 | It exits with 6 |

A keyed write with a bad token is told `unknown`, and counted as `denied`, so that no stranger can set off the alert. Rust's and Python's `evict_all` return the two counts, and no result.
Commands that change the registry still exit with 1 when it denies them, since it also does so for a name that is taken.

Tests: `crates/harborline/tests/federation/freight/endings.rs`, `no_one_is_told_that_a_door_is_freed_which_was_booked_with_an_earlier_owner`, and "a stream throws an error that waiting cannot mend" in TypeScript.

Cost: scripts that expect the old exit codes, or only `done` of an eviction, must change.
