# Reads that failed with an honest keeper in reach

| how it showed | the cause | the fix |
| --- | --- | --- |
| A keeper that gave one row at a time kept a folder of 1,500 from being listed | Each page was prompt and well proved, so that keeper was never passed over | A page that is neither full nor the last is a lie. So is such a chunk of an export, as it already was between keepers |
| One keeper said "not held", three took 2.5 s, and the read failed | After one refusal the others had 1 s, at every retry | A read of the present waits for them until its deadline, and one of an exact height for 5 s |
| Thirty reads a second of a silent shard had reads of sound ones refused as "overloaded" | They kept the limiter's 1,024 places for their whole patience | A read gives its place up after 3 s, also in a request that writes, and plain reads queue by shard |

**A wrong guess.** An honest page can be short: its keeper stops when the tree's rows fill a page, and runs may since have made those rows small. So a row that a run has written over counts as the largest that there can be.
A liar gains from that only pages of 64 such rows. Merely to blame a keeper for a short page would not do, since it would still outrun slower ones.

**Tests.** `a_keeper_that_gives_a_row_at_a_time_does_not_keep_a_folder_from_being_listed`, `a_keeper_that_lacks_a_shard_does_not_keep_slow_ones_from_being_heard`,
`reads_of_a_shard_that_is_silent_do_not_shut_out_the_others`, and `a_folder_is_listed_while_its_large_rows_are_being_written_over_with_small_ones`.

**The cost.** A timer for each read. With a silent keeper, a height that is too old is refused after 5 s and not 1. Over 1,000 reads a second of a silent shard still fill the limiter, which bounds those that run at 65,536.

**What held.** Those that are then refused are the silent shard's own: `two_thousand_reads_a_second_of_a_silent_shard_do_not_shut_out_the_others`.
By reading, every way in which an honest keeper ends a page, a chunk or a proof of changes counts as full, with tombstones too.
