# One broker's voter with no address crashed every seat, for good

**How it showed.** By reading, and then on the ledger. A broker enrolled a card that votes and has no address, and revoked its other voter. Within two epochs
every seat panicked in the block that draws the next pool. That block is decided again after each restart, so the log could not have gone on.
It took two orders of one broker, in a federation whose [floor](empty-seats.md) keeps that broker in the draw, as any of four equal brokers is kept.

**The cause.** A peer with no address can never be present, so the draw took every voter to have one. That stopped being true when a broker's
[empty seats](empty-seats.md) began to go to a successor that has not been heard from yet.

**The fix.** A seat that falls to such a voter is empty, as if its broker had no voter. If all the seats would be, no one can vote, and the last pool is drawn again.

**Tests.** `a_successor_that_has_no_address_leaves_its_brokers_seats_empty` and `a_pool_is_drawn_again_when_no_voter_that_is_left_has_an_address`. Both panicked before.

**The cost.** None to a booking. The only draws that change are those that panicked, or that gave a pool in which no one could vote, so no format or version does.

**Turned down.** To refuse the card, or to leave such a voter off the line of stake, would change what logs that are running have already decided.

**Tried against it.** By reading: a rotation keeps a peer's address, a recovery makes no peer present that lacks one, and a witness must have one. The other
assertions and divisions that deciding a block can reach were read for an input of one broker's that breaks them, and none was found.

Then by experiment. `no_well_signed_action_stops_a_log_or_its_successor` gives the ledger seeded actions of every kind with odd values, through one or two recoveries.
A follower applies each block from its encoding, and goes on from a decoded snapshot. Without the fix 27 of the first 60 seeds panic in the draw. With it 2,220 seeds passed.
`bookings_go_on_and_no_peer_panics_whatever_one_broker_says_of_itself` has one broker do much the same to simulated peers and a client, and 600 seeds passed.
The oracle lets only that broker enrol by order or move a peer, and fails any other that does. A second reading found it as strict as before for every other test. CI runs a few of each, and `HARBORLINE_ODD_SEEDS=FIRST..END` names others. Neither has more than a few dozen peers, so no list is ever full.
