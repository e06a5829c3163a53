# A keyless batch's steps left rows out

**Found by** reading. `offset` counts rows at missing facilities first. If one was made between two steps, and the gateway changed or restarted, the order changed under the caller.

**Cause.** With no request key, only one gateway's memory had what the first step had found.

**Fix.** A first step that misses a facility writes that in its broker's namespace, under a name that is keyed with the sealing key. Later steps read it, and the next run's first step corrects it.

**Not chosen.** A cursor in the request, which release 9647447a refuses and old callers would not send. A row for every batch, which would cost each a block.

**Test.** `steps_with_no_key_leave_no_row_out_though_a_facility_is_made_and_the_gateway_restarts`.

**Cost.** Each keyless step reads the keyring and one row. Before protocol version 3, the last step of a run that missed a facility takes a block more.

**Limits.** Only memory still covers a dry run, which may write nothing, a plan that becomes unusable in mid-run, and a run across a `rekey`. Release 9647447a neither writes nor reads the row.

## A wrong guess

The next run's first step was trusted to correct the row. A separate test on real peers sent that step to release 9647447a. The second step then went by the old order, and skipped just the rows that the batch was run again for.

Now the last step, once it has tried its rows, writes that the run is over. Whichever step finds that begins a new run, whatever its gateway remembers.
A repeat of that last step looks the same, so it may answer for other rows if a facility has been made since the run began. All have been tried by then.
Under protocol version 3 every first step corrects the row, so no end is written.
The test is `a_rerun_that_began_at_release_9647447a_does_not_go_by_the_order_of_a_run_that_is_over`.

## What is left

If the earlier run was given up, or ended at 9647447a, its row stands for five minutes a step. A rerun's second step is then the same request, on the same rows, as the earlier run's would be.
