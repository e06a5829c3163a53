# A founder's peer accepted a genesis in which another had its votes

**How it showed.** Whoever passed the cards round put a voting key of its own on a rival's, [as with the sealing key](swapped-sealing-key.md). `found`, `inspect`, `sign` and `accept` showed nothing amiss.
The forger's key would have had that peer's seats, and been its broker's witness.

**The cause.** A founder's card is not signed, and `accept` looked only for the peer's identity key.

**The fix.** `accept` refuses a founding in which the peer's voting key is not its own. `sign` cannot tell, since it has only the root key. So a founder should still give `found` its own copy of its card. It costs nothing.

**The test.** `a_founders_peer_does_not_accept_a_genesis_in_which_another_has_its_votes`.
