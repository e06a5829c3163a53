# A recovery that dropped blocks did not say whose bookings they had

Found by an audit of the known issues.

**How it showed.** A draft said only that a block "may have been confirmed", or that too few seats were heard. The salvages often had that block whole, since one office of four holds the 50 pieces that rebuild it.

**The fix.** Whenever blocks may be lost, `draft` dates the last that is kept, and lists each later one that a survivor voted for and each certified one that cannot be rebuilt. If the pieces add up, it counts each broker's committed transactions there. It does so before it refuses, too. The genesis is unchanged.

**A wrong guess.** That a block's state delta, which every voter keeps, would name its brokers by their charges. It lists only the budgets that the block did not leave full.

**What is left.** No draft can show a block that no survivor saw, or that a survivor hides. The date is all that such a broker has to go by.

**Tests.** `the_brokers_of_a_dropped_block_are_counted_if_its_pieces_add_up`, `a_dropped_block_is_described_by_whose_bookings_it_has`.
