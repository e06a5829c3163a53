# A new root key forgot what the old one had signed

**Found by** a second separate test of the operator's tools.

The runbook moves a new root key to the old one's file. `rekey` had copied [the notes](two-futures-of-one-past.md) only beside the new file, so the moved key signed a second future of one past, and both logs confirmed one slot.

`rekey` now writes the new key's notes beside both files. `a_new_root_key_remembers_every_later_log_that_the_old_one_signed` shows it. A key that is moved to a third name still needs its `.signed` file moved with it.
