# One peer could make up the opening of an epoch that a client had not reached

**How it showed.** By reading, and then in a test: `Client::opening` returned a block that no seat had voted for.

**The cause.** It took any header that a consistency proof joined to the tip. That shows that a block below the tip is saved. Above the tip it shows nothing,
since anyone can make up blocks that extend the log. An invitation's pin was not affected, since it is the opening of the tip's own epoch. Only a program that
called the library for a later epoch was.

**The fix.** An opening above the tip is fetched as any other header is, with its votes.

**The test.** `no_peer_can_make_up_the_opening_of_an_epoch_that_the_client_has_not_reached`, which failed before.

**The cost.** None for an epoch that the client has reached. The only other user of such a proof asks for nothing above the tip.

**Tried against it.** By reading only. The tip never falls, so a height that was not above it stays so while the question is out. A walk asks for the opening of no epoch later than the open one.
