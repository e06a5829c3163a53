# A keyless batch's steps left rows out

**Found by** reading. `offset` counts rows at missing facilities first. If one was made between two steps, and the gateway changed or restarted, the order changed under the caller.

**Cause.** With no request key, only one gateway's memory had what the first step had found.

**Fix.** A first step that misses a facility writes that in its broker's namespace, under a name that is keyed with the sealing key. Later steps read it, and the next run's first step corrects it.

**Not chosen.** A cursor in the request, which release 9647447a refuses and old callers would not send. A row for every batch, which would cost each a block.

**Test.** `steps_with_no_key_leave_no_row_out_though_a_facility_is_made_and_the_gateway_restarts`.

**Cost.** Each keyless step reads the keyring and one row. Before protocol version 3, the last step of a run that missed a facility takes a block more.

**Limits.** Only memory still covers a dry run, which may write nothing, and a plan that becomes unusable in mid-run. Release 9647447a neither writes nor reads the row.

## A wrong guess

The next run's first step was trusted to correct the row. A separate test on real peers sent that step to release 9647447a. The second step then went by the old order, and skipped just the rows that the batch was run again for.

Now the last step, once it has tried its rows, writes that the run is over. Whichever step finds that begins a new run, whatever its gateway remembers.
A repeat of that last step looks the same, so it may answer for other rows if a facility has been made since the run began. All have been tried by then.
Under protocol version 3 every first step corrects the row, so no end is written.
The test is `a_rerun_that_began_at_release_9647447a_does_not_go_by_the_order_of_a_run_that_is_over`.

## Across a new key, or two releases

These were found by reading.

| between two steps a facility is made, and | fix | test |
| --- | --- | --- |
| the sealing key changes | The row is looked for under the newest 16 keys | `steps_leave_no_row_out_across_a_new_sealing_key_or_under_a_request_key_each` |
| the gateway restarts, and each step has a key of its own | Such steps use the row too | the same |
| the run is given up, and a rerun begins at 9647447a | The rerun's second step is the same request as the first run's would be, so no gateway can tell which order is meant. Before version 3 both get 409 | `a_rerun_that_began_at_release_9647447a_does_not_go_by_the_order_of_an_unfinished_run`, which was an expected failure |
| the earlier step went to 9647447a | A keyless step gets 409 if its gateway did not take the one before, a plan is newer than the run may be, and a row before its offset could still be booked | `a_run_that_began_at_release_9647447a_before_a_facility_was_made_is_refused`, and a run with that release on real peers |
| anything else | A row is left out just if another is answered twice. The command line, Python and the console count the rows, and say to run it again | `test_a_batch_whose_steps_answer_twice_for_one_row_is_not_called_finished` |

**Cost.** Before version 3, a keyless run stops if a missing facility is made in its midst, and may be refused if it skips steps or sends them all at once. A step that changes gateway soon after a plan's edit takes a dry run of the earlier rows.

## What is left

Nothing, after 0.2.0: [later releases do not serve beside 9647447a](../../decisions/dropping-old-programs.md), and have neither the refusals above nor their tests. This is what 0.2.0 has.

A later step that goes to 9647447a is ordered by that release's `book_batch`, which sorts by the facilities that exist then, and reads nothing else that a new gateway could write.
To count a missing facility's rows as usable in the first step would only move the fault to every run in which that facility stays missing. To refuse that step would break the promise that each row fails by itself.

After a step at 9647447a, a new gateway does not refuse a step that has a key, whose rows may have ended already, nor one that passes over only rows that cannot be booked. A program that sends its own steps must count the rows.
