# A founder signed for another's sealing key

**How it showed.** Whoever passed the cards round put its own sealing key on a rival's. `found` and `inspect` showed nothing amiss, and the rival signed. All of its loads would have been sealed to the forger.

**The cause.** [The first sealing key moved to the card](redirected-sealing-keys.md). A newcomer's root key signs it, but a founder's card [was not signed](swapped-voting-key.md), and `sign` looked only at the root key.

**The fix.** `sign` refuses a founding in which its own broker's sealing key does not follow from the root key. A founding needs every broker's signature, so each key is checked by its owner. It costs nothing.

**The test.** `a_founder_does_not_sign_a_genesis_that_has_its_loads_sealed_to_anothers_key`.
