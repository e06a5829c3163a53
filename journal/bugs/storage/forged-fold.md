# Honest keepers gave up the true rows for a forged fold

**Who found it.** A reading of the journal for known losses.

**How it showed.** In the keepers' test world, the seats certified that a fold emptied a shard. The honest keeper took its own rows for damaged, copied the liar's tree, deleted the true one, and said that it was serving.

**The cause.** A fold needs 67 signatures, so a round with 67 faulty seats can certify any tree. That is outside the promises' condition. A keeper blamed its disk for every difference.

**The narrowing.** A keeper whose fold differs hashes all of its rows as of the last certified tree, and folds again. If the rows have that root and the result is the same, the disk is not at fault.
It then writes a note beside the rows (`keeper/forgery.rs`), and neither serves, fills nor frees the shard, through restarts and after the log lets it go. The peer reports that as its `trouble`, so `status`, `doctor` and the console say it, and health answers 503.

**Tests.** `a_keeper_does_not_give_up_its_rows_for_a_forged_fold` failed before. `status_and_health_tell_of_a_forged_fold_that_a_keeper_has_noted` starts a real peer on such a note. No test forges a fold among real peers.

**The cost.** A fold that meets a damaged row reads the whole shard once more before it is fetched again. The alarm ends only when `data` is replaced.

**Wrong guess.** That a differing fold is proof by itself. A fold does not check the pages that it reads, so one bad row would have raised the alarm.

## What is left

Clients still believe the false tree if a liar serves it, and no tool yet founds a federation on the rows that were kept.

A keeper that was off during the forgery replays the runs into its rows, and hashes only the result. It cannot tell the difference from damage, since its disk does not have the root of the tree that it started from, and after 64 blocks no seat can prove that root.
`a_keeper_that_was_off_does_not_give_up_its_rows_for_a_forged_fold` is expected to fail. One keeper that was running is enough for the alarm.

To ask for 134 signatures was not built. It doubles what a carrier uploads, which [already stalls shards](../consensus/large-folds.md), and one more faulty seat in that round could fork the log anyway.
