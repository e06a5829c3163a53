# The attrition ordeal took silence for a yes

**How it showed.** `a_fifth_of_the_peers_are_destroyed_three_times_and_lose_their_seats_with_no_resolution` stopped at the simulation's check of itself: "the plan let 71 seats be faulty". No promise had been broken.

**Cause.** The ordeal was wrong, and the system was right. The ordeal strikes again only once the dead have left the pool, which it asks of every peer that is up.
After two blows 13 of 20 are alive. [The draw must span two-thirds of the stake](../bugs/consensus/dead-brokers.md), so one dead peer stays for good, and the wait should end in the expected miss.

But crashes go on meanwhile, and now and then every survivor is down at once. "All who are up say so" is then true of no one. The ordeal waits after a blow and again before the next, and the failing run's log shows both waits ending that way:

| simulated time | event |
| --- | --- |
| 48 s | the second blow |
| 201 s | the first wait ends, with no peer up |
| 566 s | the second wait ends, with no peer up, and three more are destroyed |

That pool of 14 had one old dead peer, three new ones and the liar: 71 seats.

**Fix.** The wait needs at least one peer that is up. That is stricter, since it can only end later. The seed, the faults, the limits and the check of 66 seats are the same.

**Wrong guess.** That the liar's share grew as the dead left, or that lapsed heartbeats brought more of the dead back into the draw. The pool never had over 52 faulty seats before the third blow, in the samples that were logged.

**Test.** It has none of its own. With all survivors crashed on purpose during that wait, the old wait ended at once and the new one went on.
