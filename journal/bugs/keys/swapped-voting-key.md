# A founder's peer accepted a genesis in which another had its votes

**How it showed.** Whoever passed the cards round put a voting key of its own on a rival's, [as with the sealing key](swapped-sealing-key.md). `found`, `inspect`, `sign` and `accept` showed nothing amiss.
The forger's key would have had that peer's seats, and been its broker's witness.

**The cause.** A founder's card was not signed, and `accept` looked only for the peer's identity key.

**The fix.** `accept` refuses a founding in which the peer's voting key is not its own. That came too late, since every founder had signed by then, and the other peers could start.
So the root key now signs the whole card, and `found` refuses one that was changed, or one for a further peer that its broker never made. `sign` has only the root key, so it is for a genesis that the founder has made itself.

**The cost.** A card is 64 bytes longer, and one from an earlier program must be printed again.

**Tests.** `no_founder_makes_a_genesis_from_a_card_that_was_changed_on_its_way` and `a_founders_peer_does_not_accept_a_genesis_in_which_another_has_its_votes`.
The second, and the test of the sealing key, now sign their forged cards again, to get the genesis that a forger's own program would make. They assert what they did.

**What was tried against it,** by reading. The signature covers the broker, the peer and the relay. `found` takes the stake and the witness from no card, and refuses one root key under two names.
