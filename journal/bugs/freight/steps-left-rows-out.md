# A keyless batch's steps left rows out

**Found by** reading. `offset` counts rows at missing facilities first. If one was made between two steps, and the gateway changed or restarted, the order changed under the caller.

**Cause.** With no request key, only one gateway's memory had what the first step had found.

**Fix.** A first step that misses a facility writes that in its broker's namespace, under a name that is keyed with the sealing key. Later steps read it, and the next run's first step corrects it.

**Not chosen.** A cursor in the request, which release 9647447a refuses and old callers would not send. A row for every batch, which would cost each a block.

**Test.** `steps_with_no_key_leave_no_row_out_though_a_facility_is_made_and_the_gateway_restarts`.

**Cost.** Each keyless step reads the keyring and one row.

**Limits.** Only memory still covers a dry run, which may write nothing, a plan that becomes unusable in mid-run, and a run across a `rekey`. Release 9647447a neither writes nor reads the row.
