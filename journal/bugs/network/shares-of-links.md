# One broker could hold all of a member's relays and look-ups, and gigabytes of its answers

**How it showed.** By reading. Once [relays and look-ups were bounded](false-addresses.md), whoever came first kept them. A broker with enough relays or slow names
kept a member from calling anyone else's peers, and a client with 256 files could use only the first eight relays that it met. Each of a broker's 4,096 keys could also have 32 MB waiting to be sent.

**The cause.** Links knew keys, and not brokers.

**The fix.** A member tells its links whose each key is. A key whose broker is not known counts as a broker by itself.

- When all endpoints are taken, the broker that has most gives up its quietest. Among equals only one that has been quiet for five seconds gives way.
- A broker has 16 of the 128 look-ups and 16 of the 64 checks of relays. A look-up keeps its turn until its thread is free.
- Answers and feeds that wait behind 16 KB are charged to their receiver's broker, which has 80 MB. The rest are dropped, and asked for again.

**Tests.** `a_broker_that_runs_many_relays_does_not_keep_a_member_from_anothers`, `among_equals_only_a_quiet_place_gives_way`, `one_owners_slow_names_hold_up_no_one_elses`,
`replies_that_wait_for_one_brokers_keys_share_a_budget`.

**The cost.** A look-up in the registry and three more locks for each feed, which was not measured. A few peers that read slowly can cost their own broker's others their long answers from that member.

**Also considered.** Always displacing the oldest endpoint would let one broker's calls break everyone's links.

**What was tried against it.** Reading found that one broker can still hold up calls through another's relay, if that goes by a name. A relay is locked while it is checked, and the check waits up to three seconds for one of its *caller's* look-ups.
So a rival whose own look-ups are all stuck names the same relay. By reading, an endpoint that it opens there also goes on using its look-ups.

**What is left.** That is a known issue (`an_owner_with_slow_names_does_not_keep_another_from_a_relay_that_both_name`). So is that four brokers together can hold all checks (`four_owners_silent_relays_hold_up_no_one_elses`),
and eight all look-ups (`eight_owners_slow_names_hold_up_no_one_elses`). Two cures fail on paper, and neither was built. If a relay's look-ups were charged to no one, one broker could hold all 128 again.
If each owner always had one turn, there would be no bound on threads outside the pool, where each key is an owner.

Messages among members are bounded by key, since they are shared among many links and a broker has only its stake's part of a pool.

What was left has since been [dealt with](../../decisions/sharing-links.md).
