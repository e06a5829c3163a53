# A liar that named peers without end

**How it showed.** One peer sent an idle client receipts that it had not asked for, with a far height. The client dialled 15,000 keys in 5 s, and kept every address. A gateway's client is in its peer's process.

**The cause.** To check a far header the client asks its sender for a landmark, and then the three members that the sender names. Neither the client nor its links ever forgot an address.

**The fix.** Receipts that no caller waits for are looked at only if the client already has their epoch's pool, so no one can set an idle client walking. A client that does ask a liar remembers the last 256 peers
that it knows only by hearsay, besides those that it is asking. It has its links forget the others, and hang up on them.

**A wrong guess** was to ration each peer's referrals. A newcomer that walks the archive is told of thousands of honest archivists, and would have been held up.

**Tests.** `a_liar_cannot_make_an_idle_client_learn_addresses_without_end`, and `a_client_that_goes_on_asking_a_liar_forgets_the_addresses_that_it_is_given`.

**The cost.** `Transport` has a method `forget`, which one that wraps the real network should pass on. A liar that is asked still chooses which hosts are dialled for that question.

**What held.** Real links hang up on a peer that is forgotten and can dial it again, even if a liar names the client's own key: `a_peer_that_is_forgotten_is_hung_up_on_and_can_be_learned_again`.
