# A rival had a broker's links treated as strangers'

**How it showed.** Amid a strangers' flood, over half of one broker's writes of 10 KB were turned back, on a link that had been believed before.

**The cause.** A batcher lets a link in on a broker's account once it brings a new transaction of that broker's, and every batcher sees its rivals'. One forgery on such a link sent all of the broker's links to the strangers' queue for a minute.

**The fix.** A forgery sends back only the link that brought it. For a minute the broker's other links, old and new, wait in a third queue, which has one worker as the strangers' does.
So its forgeries still slow no broker that is not in doubt, and strangers cannot crowd it.

**Tests.** `a_rival_that_has_seen_one_of_a_brokers_transactions_cannot_have_its_links_taken_for_strangers`. `a_forgery_sends_back_its_own_link_and_keeps_its_brokers_others_apart_for_a_while`
replaces a test that held the old rule.

**A sibling.** A member passed on a peer's action unchecked, so any enrolled key could put the member's broker in doubt. The member now checks the signature first
(`a_member_passes_on_no_forged_action_for_a_peer`).

**The cost.** A broker that forges can keep one more worker busy. A member's node checks one signature for each action that it passes on.

**Also considered.** Keeping only the links that are older than the forger's fails, since a rival can make its links first, and since a broker's programs make new ones.

**What is left.** A rival can still put a broker in doubt, which holds it to 64 KB for each check, and with many borrowed links can fill its queue and the strangers', by forging or not.
A link that has forged is let in again by the next transaction that it copies, and to bar it would not help, since links are free (`links_that_borrow_a_brokers_account_do_not_crowd_out_its_own`).
The whole cure is for a link to show a pass before it submits.

What this left open has since been [fixed](../../decisions/one-fair-queue.md).
