# A token that books could give its broker's facility away

**How it showed.** A `book` token deleted a facility's plan and its line in the list, as plain keys. A rival could then take the name for good, and read the loads that were booked there after the token's revocation.

**The cause.** Those keys say who owns the facility, and a gateway let any token that writes write them.

**The fix.** Below the scope `admin`, a gateway refuses a plain write to a plan, a facility's line or a run. Freight's own routes still edit them, and never give one up.

**The test.** `a_token_that_books_cannot_hand_its_brokers_facility_or_run_to_a_rival`.

**The cost.** None. An `admin` token or a stolen peer can still do so, as the broker itself must be able to.
That outlasts the revocation, so `a_stolen_peer_cannot_hand_its_brokers_facility_to_a_rival_for_good` is expected to fail.
