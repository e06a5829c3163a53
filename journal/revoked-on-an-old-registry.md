# `revoke` stopped the log on the word of a peer that was behind

**How it showed.** One broker of four had revoked its last voter. Another's `revoke` of its own last voter should then be refused, since the empty seats stop the log within two epochs. It went through when the only peer
that answered at first had not seen the first revocation. The check for a broker's only copy of imported rows read the same old registry.

**The cause.** The checks took the registry as of any height that the client had heard of.

**The fix.** Without `--force`, `revoke` first orders that no one be revoked, and waits for the log's refusal, which is [a proof of freshness](stale-reads.md). The usual proof is not signed by the root key, so a flood
by the keys that are to be revoked could hold it up.

**The test.** `revoke_does_not_stop_the_log_on_the_word_of_a_peer_that_is_behind`.

**The cost.** `revoke` takes a block more. In a stall it says that nothing changed, where it used to leave its order undecided.

**A test that was changed.** `a_revocation_that_is_saved_late_is_never_said_not_to_be` gives `--force` now, since only that leaves an order undecided in a stall. It asserts what it did.

## What is left

The log itself refuses no revocation, so the checks speak only of what was confirmed before the command began. Two brokers that revoke their last voters at the same moment both pass them:
`two_brokers_that_revoke_their_last_voters_at_once_do_not_stop_the_log` is expected to fail. The cure is an order that the log refuses if it cannot spare the peer, beside the one that `--force` needs.
That changes what the seats decide, and has not been tried.
