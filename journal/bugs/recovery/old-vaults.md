# A recovered federation with short epochs never archived its first

## How it showed

After a recovery with epochs of under 4 s, epoch 1 was never archived, so nothing was pruned and disks filled.

## The cause

A recovery's genesis carried the old federation's vaults and duties, and only the first block cleared them. A peer that started from it asked for the contents of
the *old* epoch 1, and still had that digest in hand when the new epoch 1 closed. Until the first block, `status` also showed the old archive's health.

## The fix

The genesis has no vaults and no duties, as a founding one has none. The test is `a_recovered_federation_with_short_epochs_archives_its_first`.

## What it costs

Nothing. The genesis file is smaller.

## Turned down

Dropping a request when its digest changes. That cures the one symptom, and leaves peers acting on vaults that are not their federation's.

## Tried against it

By reading: each shard's last snapshot is taken from the registry before its vaults are cleared, and a second recovery keeps the first one's if there is no newer.
