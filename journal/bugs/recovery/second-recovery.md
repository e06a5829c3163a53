# A second recovery dropped the blocks that the first had handed on

## How it showed

All peers crashed just after a booking, and the federation was recovered. Before the survivors had run, it was recovered again without
one more. Nothing warned, and the booking's shard was unreadable for good.

## The cause

The last blocks that a recovery hands on stopped at the old federation's genesis, and a salvage left out the blocks that its peer had inherited.

## The fix

The last 128 blocks now run on through any earlier recovery, and a salvage has its peer's copies of them. Genesis names each one's federation,
since a transaction's id depends on that, and an old ticket would otherwise be told that it was never saved. If a keeper needs a block that has
fallen out of the 128, [the draft refuses](silent-draft.md).

The test is `the_last_booking_outlives_a_second_recovery_that_follows_at_once`.

## What it costs

A salvage has one more header for each block that it has pieces of, and up to 128 whole blocks just after a recovery.

## What was tried against it

By reading, a keeper whose rows are from before the first recovery is given that genesis as an empty block, and a block that the first recovery lost stays lost, so a draft names any shard that needs it.
