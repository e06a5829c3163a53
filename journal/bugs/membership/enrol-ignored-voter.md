# `enrol --voter` exited with 0 and left a standby voter as it was

Listed as a known issue from one sighting, and then shown on real peers by an audit of the known issues.

**The cause.** `enrol` gives no order for a card that is enrolled already, so that it can be run again, and that test did not look at the role.

**The fix.** It gives the order that `voter` gives, with the same check of the quorum. The same flag was also ignored for a kiosk's card, which has no voting key. That is now refused.

**Test.** `enrolling_a_standby_voters_card_as_a_voter_makes_it_one`.
