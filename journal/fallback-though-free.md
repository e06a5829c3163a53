# An offer took its fallback, though its first choice was free

**How it showed.** A rival booked and released a slot while an offer for it was on its way. The offer got its second choice. Under faults that was one booking with a fallback in a hundred.

**The cause.** The window knew that a key had been written, and not whether it was free now.

**The fix.** The last bit of a mark says that its block left the key deleted. A choice is passed over only if one of its changed keys holds a value. Otherwise the offer conflicts, and its client reads again.
An offer that loses to a live booking still falls through in one transaction. A second mark for each deletion would have raised every write's weight.

**What was tried against it.**

- *Starving the offer.* With that alone, a rival that deletes the free first choice in every block spoils every attempt. So after a conflict a request writes its choices with the basis `Vacant`, which
  commits also if an earlier block last deleted the key. A deletion cannot have that leniency, so a rival must read a held key afresh for each one.
- *A false doom.* A conflict used to be for good, and a client that has proved one sends another transaction. Neither new kind is: the first choice may be booked again, and a vacant key may be released.
  So a batcher calls an offer doomed, and a client believes it, only for keys that must be unchanged.

**What is left.** A deletion earlier in the same block still conflicts, or it would be in no run. In an open namespace a rival can send many for each block, and so win most lots, but there it could as well delete the booking.
A literal request names its keys as read, as a trace demands, so such a rival can make it fail. It gets no fallback.

**The cost.** Marks have 95 bits, not 96. Headers differ once a block deletes or marks anything, and a write has a fourth basis. A second attempt that has lost again learns so from its block, and not from its batcher.

**Tests.** In `protocol`, `an_offer_takes_no_fallback_while_its_first_choice_is_free` and the four after it. In `client`, `a_rival_that_keeps_deleting_the_first_choice_neither_starves_an_offer_nor_moves_it_to_its_fallback`.
The simulation's model has both rules, and `outside/keys/cases/fallback_though_first_is_free.py` is the first case.
