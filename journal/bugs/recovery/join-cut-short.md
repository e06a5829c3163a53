# A `join` that was cut short could not be run again, nor a peer's number be dropped twice

**How it showed.** After a full disk or a kill, the same `join` or `apply` said that the folder had a journal already. And `dev recover` failed at its last step
with "Directory not empty", if an earlier recovery had dropped a peer of the same number.

**The cause.** The journal was made before the keys were saved, and each try made new keys. `dev recover` named a dropped folder by its number alone, which `dev add` gives out again.

**The fix.** The secrets are written first, and are never replaced. A second try keeps them if they are for the same federation and sealing key, and refuses otherwise. Only the try that made
the keys says that they have signed nothing. `card` goes the same way: it used to overwrite the secrets in a folder that had lost its settings and its genesis file.
Dropped folders now go into one that is named after the recovery.

**Tests.** `a_join_that_was_cut_short_goes_on_with_the_same_command`, `an_application_that_was_cut_short_at_any_file_goes_on_with_the_same_command` and
`a_recovery_drops_a_peer_whose_number_was_dropped_before`.

**Its sibling.** `enrol --replacing` was killed once the log had given the peer its new keys and name. The same command then said "no peer named", and left that peer without the sealing keys, and the root key enrolled.
Now, if the card is enrolled and no peer has the old name, the command grants the keys. The test is `a_replacement_that_was_cut_short_after_its_order_is_finished_by_the_same_command`.

**What that broke.** At first it then exited with 0, and so it did for a mistyped name with a card that was enrolled, while the key that was meant, which may be stolen, kept its rights.
It had always done so for a card that `apply` printed from the old peer's own folder, and so with the old key. The registry does not say whose key a card replaced, so neither can be told from a second run.
Now, if the card's key was enrolled before the run, the command does all that it did, says that it has replaced no key, and exits with 6. That is the cost too: an honest second run exits with 6.
`a_replacement_does_not_succeed_while_the_key_that_it_was_meant_for_stays_enrolled` got 0 for both before.

**What it costs.** A peer that was cut short between its secrets and its journal starts as one that has lost its data, and votes once it has seen the log move.

**What was tried against it.** `apply` was killed at each of its 48 renames, syncs, removals and new folders, and `join` at each of its seven renames. The same command then succeeded each time.
`apply` kept any keys that it had written, and each `join` enrolled one peer.
