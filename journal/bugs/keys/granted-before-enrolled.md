# `enrol` gave the sealing keys to a card that it refused

**How it showed.** A card that was made for another broker was refused, after a long wait. Its key could open all of the broker's loads, and there was nothing to revoke.

**The cause.** The grant was written before the order, so that a peer would never be enrolled without one.

**The fix.** `enrol` checks whom the card is for, gives the order, and grants only once that is saved. Run again for a key that is enrolled, it only grants.

**A wrong guess.** We first enrolled the root key, and read the keyring, after the order. But `--replacing` may have just replaced the keepers, and the voters too: in
`rows_outlive_a_change_of_every_peers_keys_while_the_old_peers_keep_running` the log stopped before the grant was saved. All is now made ready first, so the grant follows the order at once.

**The test.** `a_card_that_is_refused_is_not_given_the_sealing_keys`.

**The cost.** A peer that is started at once has no freight until the grant is saved, a few blocks later. An `enrol` that is interrupted must be run again.

**What was tried against it.** `rekey` had the same fault. Given another broker's root file, it granted the keyring to that broker's sealing key, and only then was refused. It now looks first:
`a_rekey_to_another_brokers_root_key_does_not_give_that_broker_the_sealing_keys`. It knows the other brokers' present and first keys, and not those between.
