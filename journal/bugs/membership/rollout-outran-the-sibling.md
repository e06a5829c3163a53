# In a large roll-out, laptops got no sealing key

**Found by** a separate test of membership.

**How it showed.** Of 190 laptops that joined at once, about 45 got no sealing key. Each of their appointments got 409 until the root key ran `grant`, though the office answered their rows seconds later.

**Cause.** The office answered each newcomer in a transaction of its own, and waited for each in turn. `join` gave up after 30 s, and the peer never looked at its row again.

**Fix.** The office answers all who wait at once, 256 to a transaction. A newcomer's folder has a file named `asking` until it has the key, and while that is there the running peer goes on asking, across restarts too. Its gateway uses the key as soon as it comes. A newcomer now reads its row before it asks, so that it does not write over an answer.
Either half would have passed the first case. Batches alone would still fail a laptop whose office is down for a minute.

**Tests.** `a_sibling_answers_all_who_wait_in_one_block` and `a_running_laptop_takes_the_sealing_key_from_a_sibling_that_answers_late`.

**Cost.** A newcomer makes two more reads, and one that has no answer keeps a watch open. A laptop whose office stays down until the invitation has expired still needs `grant`.
