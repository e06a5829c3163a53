# A shard that was quiet across a recovery could not be refilled from its snapshot

## How it showed

A shard was last written before a recovery, got a safe snapshot in the new federation, and then one more write. Its keepers lost their rows.
`status` showed every snapshot safe, and the shard was unreadable for good.

## The cause

A keeper took the snapshot, and then waited for every block since the snapshot's last folded run. Those were the old federation's, and never came.
The snapshot's entry proved that none of them wrote to the shard, but the keeper was not told.

## The fix

`EntryProof::folded_through` is the height up to which an entry's tree has every write, and a keeper that restores starts from there.

A snapshot whose entry has unfolded runs, and whose last folded one is from before the recovery, would be of as little use, and a lying keeper could
choose such an entry. So no archivist takes one, and an honest keeper waits for the fold.

The test is `a_shard_that_was_quiet_across_a_recovery_comes_back_from_its_snapshot`.

## What it costs

A shard's first snapshot after a recovery may wait for a fold. Any quiet shard now rebuilds fewer blocks after it is restored.

## Tried against it

By reading: a keeper passes over blocks only on the word of an entry that a certified header has, only if that has no unfolded run, and only as its chain restarts at that entry's fold.
A chain that had passed over a run would not hash to the next certified head.
