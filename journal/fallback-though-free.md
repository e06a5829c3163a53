# An offer took its fallback, though its first choice was free

**How it showed.** A rival booked and released a slot while an offer for it was on its way. The offer got its second choice. Under faults that was one booking with a fallback in a hundred.

**The cause.** The window knew that a key had been written, and not whether it was free now.

**The fix.** The last bit of a mark says that its block left the key deleted. A choice is passed over only if one of its changed keys holds a value. Otherwise the offer conflicts, and its client reads again.
An offer that loses to a live booking still falls through in one transaction. A second mark for each deletion would have raised every write's weight.

**What was tried against it.**

- *A false doom.* A conflict used to be for good, and a client that has proved one sends another transaction. The new kind is not, since the first choice may be booked again.
  So a batcher calls an offer doomed, and a client believes it, only once every choice has changed.
- *Two names with one mark.* The bit only ever turns a commit into a conflict, so a collision still costs no more than that.
- *Starving the offer.* A rival that deletes the free first choice in every block spoils every attempt, and the booking fails at its deadline. That is still so.

**A cure for starving that we undid.** After a conflict, a request asked only that its keys be free, and committed also if an earlier block had last deleted them. That was worse than the starving:

- A booking committed though a key that it had read was written since, which the second promise forbids. By reading, `check` would have called its recorded attempt a missed conflict.
- By reading, marks then decided who may write. Whoever found a name with a held slot's mark, and deleted that name, could write over the live booking. That takes about 2^48 hashes if the rival can also choose the slot's name.
- It did not end the starving. A rival that books the first choice and keeps rewriting it does the same, and always could, since an offer depends on the booked choices that it passes over.

**What is left.** Both ways of starving are known issues. The booking fails, and nothing false is said. A cure needs seats that know what a key holds.

**The cost.** Marks have 95 bits, not 96. Headers differ once a block deletes or marks anything.

**Tests.** In `protocol`, `an_offer_takes_no_fallback_while_its_first_choice_is_free` and the three after it. In `client`, `an_offer_whose_first_choice_is_deleted_since_its_read_takes_neither_that_nor_its_fallback`, which failed with the cure that we undid.
The simulation's model has the rule, and `outside/keys/cases/fallback_though_first_is_free.py` is the first case.
