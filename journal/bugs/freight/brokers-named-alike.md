# A bar or an eviction hit a broker with a like name

**Found by** a design review of 9647447a, and then seen on four peers.

**How it showed.** With the firms `Bolt` and `bolt`, `facility bar bolt` barred `Bolt`, and `evict-all ORD-17 bolt` took `Bolt`'s confirmed door. No spelling reached `bolt`.

**Cause.** The registry compares names exactly. Freight ignored case and took the first match, the operator's tools had a second lookup that was exact, and the console lowered the case of what was typed.

**Fix.** `Client::broker_named` is the one lookup. An exact name wins. Otherwise a name that differs only in case is taken if a fresh registry has one such broker, and is refused if it has two.
`found` and `resolution propose` refuse to make such a pair. The log's own rule is frozen, so a pair can still exist.

**Tests.** `a_bar_hits_the_broker_with_that_very_name_and_an_ambiguous_name_is_refused` and `no_tool_founds_or_admits_a_broker_whose_name_differs_from_anothers_only_in_case`. Both fail on 9647447a.

**Cost.** A name that is not spelled exactly costs one fresh read of the registry.

**A wrong guess.** Exact comparison everywhere would have been simpler, but `bar B1` works on 9647447a, and must go on working.

## What is left

A request key's digest has the name in lower case, as 9647447a stored it. One key that is used for `Bolt` and then for `bolt` is therefore taken for a repeat, where it should be refused as another request.
