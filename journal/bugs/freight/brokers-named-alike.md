# A bar or an eviction hit a broker with a like name

**Found by** a design review of 9647447a, and then seen on four peers.

**How it showed.** With the firms `Bolt` and `bolt`, `facility bar bolt` barred `Bolt`, and `evict-all ORD-17 bolt` took `Bolt`'s confirmed door. No spelling reached `bolt`.

**Cause.** The registry compares names exactly. Freight ignored case and took the first match, the operator's tools had a second lookup that was exact, and the console lowered the case of what was typed.

**Fix.** `Client::broker_named` is the one lookup. An exact name wins. Otherwise a name that differs only in case is taken if a fresh registry has one such broker, and is refused if it has two.
`found` and `resolution propose` refuse to make such a pair. The log's own rule is frozen, so a pair can still exist.

**Tests.** `a_bar_hits_the_broker_with_that_very_name_and_an_ambiguous_name_is_refused` and `no_tool_founds_or_admits_a_broker_whose_name_differs_from_anothers_only_in_case`. Both fail on 9647447a.

**Cost.** A name that is not spelled exactly costs one fresh read of the registry.

**A wrong guess.** Exact comparison everywhere would have been simpler, but `bar B1` works on 9647447a, and must go on working.

## One request key for both

**Found by** reading. The digest of a bar had the name in lower case, so one key that was used for `Bolt` and then for `bolt` was taken for a repeat, and `bolt` was reported as barred.
`evict_all`, and a ruling that names its `holder`, had the same fault. An eviction from a trailer digests the name as it was typed, and did not.

| option | why not, or why |
| --- | --- |
| Digest the broker's number | Every new digest would change. A gateway of 0.2.0 that serves beside a new one would call an honest repeat a different request |
| Store the number in the marker's result | 0.2.0 refuses a result that it cannot parse, and a refusal has no result |
| Refuse the old digest wherever a name has a namesake | An identical retry of a stored key would be refused |
| **Digest the name as typed only if it has a namesake, and ask the block about an old digest** | Chosen. No other digest changes. The transaction that wrote an old marker also wrote a row that names the broker |

`freight/ops/namesakes.rs` has the rule for all three requests. If an old marker's transaction names neither broker, as when it evicted nothing or was imported, the answer is "unknown".

**Tests.** `a_request_key_that_was_used_for_one_broker_is_refused_for_its_namesake` and `a_request_key_that_knows_a_name_in_lower_case_still_serves_only_the_broker_that_it_barred`.

**Cost.** Such a request with a key looks up the brokers' names once more. One about a namesake takes another trip through the log.
