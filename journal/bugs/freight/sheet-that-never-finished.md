# A sheet that never finished

Found by a separate test of clients' records. A sheet had 244 rows at one facility with a daily limit, and 128 pairs of rows at others. Every run timed out, and booked none of the 244.

Rows under a limit are first tried alone, 256 at a time. That bound was divided evenly among the groups of neighbouring rows, so the large group tried one row at a time, and each waited for a block. The groups now share one semaphore.

Test: `a_large_group_of_limited_rows_takes_no_block_for_each_beside_many_small_groups`. Cost: none.
