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
- It did not end the starving. A rival that books the first choice and keeps rewriting it does the same, and always could, since an offer depended on the booked choices that it passed over.

**The cost.** Marks have 95 bits, not 96. Headers differ once a block deletes or marks anything.

**Tests.** In `protocol`, `an_offer_takes_no_fallback_while_its_first_choice_is_free` and the three after it. In `client`, `an_offer_whose_first_choice_is_deleted_since_its_read_takes_neither_that_nor_its_fallback`, which failed with the cure that we undid.
The simulation's model has the rule, and `outside/keys/cases/fallback_though_first_is_free.py` is the first case.

## A rival that rewrites what it has booked

**The cause.** An offer named as read each key that ruled out a choice, though all that it needs of such a key is that it still holds a value. Any rewrite was a conflict.

**The fix** is in the client alone, and the seats' rule is as it was. After four failed attempts, a request looks for keys that ruled out a choice in an earlier attempt too, and have been written since.
It moves its best free choice into the common part, and offers a choice that writes nothing for each subset of those keys, each after all that read more. With one key there are two: one reads the key, and one reads nothing.

| since the read, the key was | the choice that reads it | so the offer |
| --- | --- | --- |
| not written | commits | commits |
| written, and holds a value | is passed over | commits, by the choice that reads nothing |
| last deleted | stops the offer | conflicts, and its client reads again |

With more keys, a choice is reached unchanged only if each key that it leaves out was alone in spoiling an earlier choice, and was not last deleted. So no free choice is passed over, and nothing that the committed
choice names has changed. As in any lost race, the marks decide only what is passed over, and never who may write. A key whose value the request has used in any other way stays in the common part.
Such an offer is sent only after a proof of freshness, unless it is literal, since a rewrite might be this very booking, made through another client.

**What was tried against it.** `an_offer_that_bears_with_rewrites_passes_over_no_choice_that_is_released_meanwhile` has a rival get in ahead of each transaction, and keep, rewrite or release each of two slots in all nine ways.
We first thought to take every key that was written since the request began. But in an honest race that is every winner's, and the losers would have lost their fallbacks.

The verdict's number is no longer the body's choice, so we looked at all who read it. Only `Attempt`, which goes by the offer's own parts, and `Tx::chosen` do. HTTP, Python, freight, markers and histories take the body's result.
`a_move_that_bears_with_rewrites_gives_up_only_what_its_best_free_choice_leaves` and `of_32_choices_one_that_bears_with_rewrites_has_only_its_own_writes_and_result` commit by choice 31 in a held namespace, and ask again through another client.
On four real peers, 336 bookings ran beside a rival that rewrote, and now and then deleted, one to five of their best choices 25 times a second. None failed, and 175 committed without naming an occupied choice. `check` and Porcupine passed that history.
By reading, the 80 names can push an offer that is within 20 KB or 80 names of a transaction's limits over them. It is then refused as too large, where it was starved.

**Tests.** That one, `a_rival_that_keeps_rewriting_the_first_choice_does_not_starve_an_offer` and `a_rival_that_keeps_rewriting_five_choices_does_not_starve_an_offer_under_a_request_key`, which all fail without the fix.
The second also asked that the rival had written nothing between the read and the commit, which no offer can meet while the rival writes in every block. It now asks that unless the key was occupied, passed over and not named by the choice that committed.

**The cost.** Four attempts are lost first. Such an offer has no fallback of its own, so to lose a race for its one choice costs another attempt. It has up to 80 more names.

## A rival that moves between two fallbacks

**The cause.** An offer that bore with rewrites had only its best free choice, and still depended on the keys that ruled out worse ones. To release any of those spoilt it.

**The fix.** Such an offer no longer names those keys. `Tx::choose` tells its caller which key rules out a choice, and the caller's other writes may rest on that. So it is done only for a body that has called
`Tx::may_drop_fallbacks`, as a booking, a move, an appointment and a trailer's space do. A key that also rules out a better choice, or that was read in any other way, is named as before.

**Why it books nothing twice.** The best choice's own keys are still named. And the same booking, made through another client, cannot take a key that was dropped: that key held a value at this read, so the other client
can take it only by a later read. It then finds the best choice free and takes that, or finds it written, and either way this offer conflicts.

**Tests.** `a_rival_that_keeps_moving_between_two_fallbacks_does_not_starve_an_offer`. Against it, `an_offer_that_has_dropped_its_fallbacks_still_takes_the_best_choice_that_is_free`
and `a_move_that_has_dropped_its_fallbacks_is_made_once_through_whichever_client`.

**The cost.** None beyond that of bearing with rewrites.

## What is left

Protocol version 3 [cures most of this](../../decisions/turns.md). Under version 2, in each case the booking fails, and nothing false is said.

- *More than five keys that keep being rewritten,* of choices that are better than the best that is free. An offer has 32 choices, and needs one for each subset: the choice that commits must leave out every key that has changed, and may leave out no other.
  A cure needs a new kind of read, which only a deletion spoils. That changes the protocol, and would not stop a rival that means harm, since it has the next way.
  We looked for a cure in the client, and on paper found only part of one. After its read, the client deletes a spare key of its own. A choice that reads that key and one other can then never commit, and is passed over only if the other has been written and holds a value.
  Thirty such choices, between one that reads every key and one that reads none, bear with thirty keys, but only if all of them are rewritten or none is. A rival that rewrites some, at random, starves the offer as before.
  We built a form of it that needs no spare key, in which only the first and the last choice have the booking's writes, and the client tries again if another commits. That booked past six keys that were all rewritten.
  But when the rival then left one of the six alone, 112 attempts committed nothing and the booking failed. So it was undone.
- *A rival that keeps deleting the best free choice.* The promises leave the seats no verdict but a conflict. A rival that keeps moving among better choices does the same, since each move deletes one.
  The offer may not take its fallback, since a better choice is free. It may not take that choice,
  since the choice has been written since the read. A newer read is no help, since the rival writes in every block. Nor is it enough to count the deletion of an absent key as no write,
  which the seats cannot tell anyway: the rival can book and release by turns, and time its releases. The rival would have to be refused, by a lock or a queue for each key, and whoever held that lock could starve others with it.
