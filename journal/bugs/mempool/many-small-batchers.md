# A broker with many small voters was nearly all of the batchers

**How it showed.** Four honest brokers had a peer each. A fifth, with as much stake, had a hundred voters that never answered. It held a fifth of the
seats and 60 of the 64 batchers' places. A new client's first write took up to 29 s, in eight tries.

**The cause.** Batchers were the roster's first 64 members, whatever each held. Clients try them in an order of their own, and count them to tell whether the
federation is busy. Peers pick one for each heartbeat and cosignature, and a leader shares its payload equally among them. All of that took a liar's share
of the batchers to be its share of the stake. It is only so in a pool where no member has many seats.

**The fix.** Take the largest candidates, until they hold over half of all places in crews. A member with under a quarter as many places as the last of those is
*slight*, and a broker has at most five slight batchers. The largest all stay, and liars and dead peers cannot be all of them. If the candidates hold under half,
no one is slight, and nothing changes.

**Tests.** `a_broker_with_a_fifth_of_the_stake_and_many_silent_voters_holds_up_no_write_for_long` and `many_voters_win_a_broker_few_batchers_and_cost_no_other_broker_any`. Both failed before.

**The cost.** Beside large peers, an honest broker's many small ones take less of the batching. No encoding changes, and nothing that the log decides. Everyone works the list out
from the roster. A program from before this would work out another, but the two never meet, since genesis is now at version 9.

**Turned down.** To have each client shuffle the batchers by weight. A transaction that the honest ones had turned back would still have been taken to every liar, and heartbeats and
payloads would have stayed as they were.

**Tried against it.** Every user of the list was read. None takes it for the roster's first members, and no seat's vote depends on it. The simulation's `load` tests pass.
Each broker that had a batcher keeps one, and the present are counted before the absent, so liars are never all of them unless they were before.

## What it leaves

The liar above still has five batchers of nine, and each can cost a client up to 3 s. These were drawn, with 30% of the stake lying:

| liars | the honest | liars' batchers before | now |
| --- | --- | --- | --- |
| one, with 300 voters | 53% in one peer, 17% in 60 | 41 of 64 | 5 of 11 |
| one, with one voter | 25% in one peer, 45% in 60 | 1 of 62 | 1 of 7 |
| one, with 300 voters | 45% in one peer, 25% in 300 | 36 of 64 | 36 of 64 |
| six, with 5 voters each | 54% in three peers, 16% in 30 | 30 of 63 | 30 of 38 |
| six, with 60 voters each | the same | 39 of 64 | 30 of 38 |

So the rule does nothing where the large peers hold under half, and where several brokers lie it can raise their share, though never their number. It is kept, since
one broker alone could take 60 of 64. No count for each broker cures this: the batchers would have to be weighed by stake wherever they are used.
`liars_with_under_a_third_of_the_stake_are_not_most_of_the_batchers` was expected to fail. That test has since been removed. None of this was tried with real processes.

## Silent voters put off catching up

A peer that had heard nothing asked the members in turn, whatever each held. Beside 300 silent voters with a fifth of the stake, it was still behind after 20 s.
In a pool of over 64, every other turn now goes by stake. The rest still go by count, in case only a small member has the headers.

**The test.** `hundreds_of_silent_voters_with_a_fifth_of_the_stake_do_not_keep_a_peer_behind`, which failed before.

**The cost.** In a large pool, large members are asked more, and a turn through all members takes twice as long. In a small one, 60 silent voters still cost up to 24 s.

Draws and majorities have since [gone by stake](../../decisions/proxies.md#what-was-tried-against-it). The rule for slight batchers now bounds only whom a client asks, and leaves the same gap there.

## Asking by stake

No draw can keep liars from being most of the batchers by number. If one honest peer has 45% of the stake, and small voters have the rest, of whom over half lie, then any sample of more than a few has more liars than honest peers.
So nothing may depend on that number. The last thing that did was a client's query, which went to every batcher before it went to any again.

After a silence, a client now asks a member again if its stake, divided by one more than the queries that it has had, exceeds the next member's. Among equal members nothing changes. The rule for slight batchers is gone.
Peers' polls for headers, and the archive's questions, now draw their batcher by stake too.

`liars_that_are_most_of_the_batchers_by_number_cost_a_query_only_one_wait` has 60 silent batchers of 64, and replaces the expected failure that counted them.

### What was tried against it

Liars that said "busy" just before they would have counted as silent were still each asked before any member was asked again, and the rule for slight batchers no longer bounded them.
A first query that takes over 50 ms to fail now counts as a silence does. That at most doubles a turn's queries, and only among unequal members.
And with two queries in flight, each refusal made the other look silent. Four busy members were asked 100 times each, which used up their turns, and the query took 12.6 s. Silence now means that no one has answered.
