# A rival had a broker's links treated as strangers'

**How it showed.** Amid a strangers' flood, over half of one broker's writes of 10 KB were turned back, on a link that had been believed before.

**The cause.** A batcher lets a link in on a broker's account once it brings a new transaction of that broker's, and every batcher sees its rivals'. One forgery on such a link sent all of the broker's links to the strangers' queue for a minute.

**The fix.** A forgery sends back only the link that brought it. For a minute the broker's other links, old and new, wait in a third queue, which has one worker as the strangers' does.
So its forgeries still slow no broker that is not in doubt, and strangers cannot crowd it.

**Tests.** `a_rival_that_has_seen_one_of_a_brokers_transactions_cannot_have_its_links_taken_for_strangers`. `a_forgery_sends_back_its_own_link_and_keeps_its_brokers_others_apart_for_a_while`
replaces a test that held the old rule.

**The cost.** A broker that forges can keep one more worker busy.

**Also considered.** Keeping only the links that are older than the forger's fails, since a rival can make its links first, and since a broker's programs make new ones.

**What is left.** A rival can still put a broker in doubt, which holds it to 64 KB for each check, and with many borrowed links can contest that queue until each has forged once.
A forged action that a member passes on for a peer does the same. The whole cure is for a link to show a pass before it submits.
