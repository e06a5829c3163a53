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
[Mending](mending-behind-repeats.md) takes only one answer for each question that it chooses to ask.
