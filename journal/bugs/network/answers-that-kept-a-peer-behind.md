# A liar's answers kept a peer from taking anyone else's headers

**How it showed.** By reading, and then in a test: a member that was six blocks behind never moved, though every honest member that it asked answered.

**The cause.** A peer checks one answer of headers at a time, and drops those that come meanwhile. A member could have itself asked at any time, by saying that it was ahead, and
could answer at once. Nothing was held against it for an answer that led nowhere, so it could start the next check as each ended. A false header did for that. True
headers beyond a gap did better, since each costs a pairing. Only falling 128 blocks behind, or a certificate from elsewhere, got the peer on. In a log that was stuck without it, it could not fall further behind.

**The fix.** Only headers that follow on from the tip, one after another, are checked. So a check either moves the tip for each pairing but the last, or finds the first header
false. Whoever sent that is not heard for 10 s.

**Tests.** `liars_that_keep_answering_with_false_headers_do_not_keep_a_peer_behind` and `liars_that_keep_answering_with_true_headers_beyond_a_gap_do_not_keep_a_peer_behind`.
Both failed before. They drive one node, and run no real peers.

**The cost.** An honest peer that sent a damaged header would not be heard for 10 s. No encoding changes.

**Turned down.** To ignore the sender until the next pool is drawn, as is done for a false header that comes unasked. A stuck log draws no pool.

**Tried against it.** By arithmetic, 333 lying members that each cost 4 ms in every 10 s keep the check busy for a seventh of the time. Strangers are asked ten times a second at most.
[Mending](../membership/mending-behind-repeats.md) takes only one answer for each question that it chooses to ask.

By reading, no honest peer is made unheard. The headers and their pool are fixed before the check begins, so a tip that moves meanwhile changes nothing, and a peer
shows no votes that it has not checked. The list of the unheard holds only those that were asked, for 10 s. Where a check takes 30 ms, 333 liars could still fill the time.
Rosters are checked as they come, landmarks and snapshots take one answer for each question, and a client waits for its turn and drops nothing. Two faults of the same kind were found.

## Liars crowded out the question that would have shown them up

A peer that is handed old headers one at a time doubts them, and asks a member by lot. That question needed one of the eight places for peers that say they are ahead.
Eight liars could keep those full, and hand over a true header just often enough that the log never seemed quiet. It now needs no place, as a poll needs none.

**The test.** `liars_that_crowd_out_other_members_and_hand_over_old_headers_slowly_do_not_keep_a_peer_behind`, which failed before. The liars must take each place as it
falls free: with other timings the peer got out within 6 s. **The cost.** At most one more question in 1.8 s, from a peer that is behind.

## Anyone's false contents kept an archivist from checking the true ones

A bundle's contents were taken from anyone who named the question's number, as often as they came, and other answers were dropped during each check. So a stream of false ones
could keep a peer from filling, auditing or reading that bundle. Now a question is good for one answer, from the peer that was asked, and four can be checked at once.

**The test.** `false_contents_do_not_keep_those_that_were_asked_for_from_being_checked`, which failed before. It drives the fetcher alone. **The cost.** A slow peer's late answer may be
checked beside another's.

**Tried against it.** A fetcher alone was given 2,000 random runs of false, repeated, late and unasked answers, slow checks, and searches that were forgotten with checks under way. After each it asked again within 3 s, and checked the answer.
By reading, liars can save up their answers to fill the four checks, but need four questions for each honest answer that they keep out.
