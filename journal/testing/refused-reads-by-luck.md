# A test of lying keepers rested on one story's luck

**How it showed.** When the registry and the rosters gained fields, which gives every seed a new story, `a_read_needs_one_honest_keeper_and_with_none_is_an_error` failed. It asked for over 20 refused reads, and
seeds 1 to 10 had 14, 40, 18, 17, 30, 27, 17, 9, 20 and 28. No read was wrong.

**The cause.** It was the test. In the six stories that were timed, only 40 to 63 reads were begun, and every one that ended took under 3 s, so the client held none up. About half were answered, and rightly:
a liar that calls an empty slot empty, or has no run to leave out, tells the truth. So the count was of chance, and a read that should have failed could have gone uncounted.

**The change.** The test of that name is now a script in which no liar can tell the truth: the slot is booked, and its run is never folded. On each of ten seeds, all 21 reads must be refused with four liars,
and all 21 answered with three. The random stories, which also have the lie of a stale fork, are `a_read_needs_one_honest_keeper_and_with_none_is_never_wrong`. Its half with one honest keeper is as it was.
The other has ten seeds in place of one, and each must refuse some reads and get none wrong.

**Checked by a second reader.** The old count also showed that refusals are prompt, and the script did not: with a patience of 3 s, a read that merely ran out of time counted as refused.
Its client now has 30 s, and each read must end within 3 s, with its row or with a liar's name.

**A wrong turn.** Going through the seeds until one met the limit. That asks less than the first form did.
