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

**The cost.** Beside large peers, an honest broker's many small ones take less of the batching. No encoding changes, and nothing that the log decides. But everyone works the list out
from the roster, so in such a pool a program from before this may turn to a member that batches no more, and must then try another.

**Turned down.** To have each client shuffle the batchers by weight. A transaction that the honest ones had turned back would still have been taken to every liar, and heartbeats and
payloads would have stayed as they were.

**What it leaves.** The liar above still has five batchers of nine, and each can cost a client up to 3 s. Several brokers that lie have five each. By reading, a peer that
has heard nothing still polls members by count, so hundreds of silent ones can put off its catching up by a minute or two, unless it has contacts. Neither was tried with real processes.
