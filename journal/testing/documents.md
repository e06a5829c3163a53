# The documents said what was no longer so

**How it showed.** A reading of the documents against the code found nineteen statements that were false, or cited a test that showed less. Nine promises had been narrowed after a miss.

**The cause.** A miss was written into its promise's conditions, where it no longer looked like a bug. Figures outlived the code that they were measured on, and nothing held a test's name or a link to the tree.

**The fix.** Most of those statements have been made true by fixes of their own, and those that were only out of date are corrected. A promise now stands as it was first made, and what is not met is among the
[known issues](../../docs/known-issues.md). That restored five: refusals below capacity, the p99 with 66 faulty seats, floods, absent peers and live ones. The runs of older commits are [in the journal](earlier-checks.md).

The condition for going on stays as it is. It narrows no promise of safety, and no block can be certified without 134 seats.

**Tests.** `every_test_that_is_named_outside_the_journal_exists` found one name that had changed. `every_link_and_anchor_resolves` holds the links. Two kinds of test showed less than was claimed:

- `three_of_300_brokers_do_not_become_a_quorum_when_only_their_heartbeats_get_in` would have passed with 133 seats. It now allows them six, in each of 100 rounds.
- The tests that need `strace`, curl or networks passed without them, and most said so only in output that is hidden. `fixtures::skip` now says so, and fails under `--skip-nothing`.

## Two promises that are not met

The first has no fix, and has a test that is expected to fail. The second has since been met.

- *A replaced key is worth nothing from the next block.* Its voting key keeps its seats. A verifier checks a block's votes by a roster that an earlier header names, and has no registry in which to see that a key has gone since.
  No later act can close a ciphertext to a key that it was sealed to, either.
- *A revoked peer hands on its pieces.* In a vault of over 20 archivists it waited until 30 places were weak, as an absent one does, since each repair reads the whole vault, and one broker can revoke a peer in every block.
  That guarded nothing: a broker can as well give a peer new keys in every block, and those places always got heirs at once. So now a revoked peer's do too: `a_revoked_peers_places_get_heirs_among_40_archivists`.
  The cost is that each revocation has every vault in which the peer had a place read in full. It changes the registry's rules, so a log with such a revocation cannot be replayed under the old ones.
  `a_revoked_peer_is_replaced_at_once_but_an_absent_one_is_waited_for` used to ask that one of 21 be left waiting, and now asks of 21 what it asks of 10 and 20.
  What still changes at 21 is held by `a_broker_that_returns_has_its_places_back_at_once_among_20_archivists_and_no_more`.
