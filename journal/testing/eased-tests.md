# Fault tests that had been eased

**How it showed.** The history has fault tests that were made smaller or gentler, some after they failed. Times below are of the processor, in a debug build.

## Restored

All of these pass, so none found a bug.

| test | as eased | now |
| --- | --- | --- |
| Plans with churn | No flipped bit, lost row, old disk or empty disk | All four, on any peer that has joined and not yet gone, as in plans with a lifetime |
| Plans with churn | Undecided tickets were not settled, and no watch ran from genesis | Both are, but in the one plan that destroys epochs on purpose |
| Plans with churn | Only faulty peers lied as keepers, and there were no twins | `every_founder_is_replaced_amid_faults_twins_and_keepers_that_alone_lie` has both, in two seeds. Seeds 3 to 62 passed too |
| Bad keepers | 2 of 8 peers, of which one must make way | All must also have lost their places within twelve terms. `three_bad_keepers_among_twelve_peers_all_lose_their_places` has the first sizes, and takes 67 s |
| Keepers that rotate | Seeds 1 to 6 | `keepers_rotate_in_the_seeds_up_to_99_too` has the rest with at most 20 peers. It takes 335 s, spread over all cores |
| Seeds over 10,000 | 20 seeds, of up to 10 peers and with no overload | 30 seeds, of up to 16 peers |

Seeds 10,015 to 10,042 with at most 16 founders passed too, but for 10024, which we stopped unfinished after five minutes. Seed 11077, whose revoked peer once never handed on its pieces, passes.

## Replaced

- **A forged header among waiting feeds.** The test forged an older header's votes, and now forges the header. The newest header's certificate proves the older ones, so false votes no longer
  make a true header unwanted. What the first form guarded is that false votes are neither believed nor passed on. `the_newest_header_needs_true_votes` shows the one, and
  `an_older_header_is_shown_with_its_votes_only_if_they_are_true` the other. The wait of 3.2 s is the code's own `WAIT_MAX`, with no slack, as 1.6 s was.
- **The client's and the keeper's tests fold at every turn**, as all shards did when those tests were written, so they see as many folds as at first. A third of the simulation's seeds have the slower pace.
- **`expect_to_see` is not a retry.** Every seed that it runs must keep every promise, and the first that does not fails the test. It goes on to another seed only while some event has yet to happen,
  and fails if twenty do not bring it about.

## The last three

| test | as eased | now |
| --- | --- | --- |
| The plans that seeds draw with churn | No twins, and only faulty peers lied as keepers | They keep the twins and the liars that they drew. A newcomer can fill a shard only from an honest keeper, so one keeper stops lying whenever churn leaves a shard none |
| A revoked founder | It stayed until 50 honest places held its pieces, which an operator cannot know | It goes as soon as `harborline stop` would let it, whatever the truth is. It still goes at the old moment if that comes first, as with `--force`, since liars can keep the log from ever releasing it |
| The client's overload | The slowest write's limit had gone from 600 ms to 1,600, and the reads' from 2,500 to 1,000 | Both first limits are back. The reads pass. The slowest write takes 1,072 ms, so that one is an expected failure, beside the test of 1,600 |

A test of tombstones that end a listing was said to have been dropped. The history has none, so `a_rivals_tombstones_do_not_end_a_listing_in_a_transaction` is new.

## Changed by their authors after dd16e7e4

Each of these had failed before it was changed. A model that wrote none of them then read them all.

| test | the change | finding |
| --- | --- | --- |
| `no_member_defers_a_block_that_revokes_a_key` | It revoked three outsiders, where it had revoked four peers that might be members | **Restored.** It revokes those three and four members, with the same 100 ms, and passes. We did not find why it had failed |
| The repairers' twin under version 2 | It looked for a prompt opening while the liar led, and not after | **Restored.** Version 2's liar fills half as many epochs, which left no backlog. `under_version_2_too_a_courier_opens_the_next_full_epoch_at_once_when_the_liar_stops` gives it twice the time, asserts both, and passes |
| The outside check of untold strandings | 30 s became 30 s in which the holder's gateways answered | **Tightened to the promised 15 s** of such service. Plain time was wrong, since the run kills the gateways that write the note. At dd16e7e4 the rule was also excused as a known issue. With fewer such seconds, the note is still due by the record's end |
| `a_read_needs_one_honest_keeper_and_with_none_is_never_wrong` | Brokers wait for a first block | The test was wrong. A fresh read needs a block, the first takes 2.5 s, and some clients wait 2 s. It still allows no failed read, on ten seeds where it had one |
| `readers_share_a_proof_and_one_who_comes_later_has_another_nonce` | `<` became `<=` | The test was wrong, since one block can have both nonces. `<=` alone was weaker, but the test now also drops the second nonce and requires that reader to fail, which is what `<` stood for |
| The simulation's load clients | They show a pass by an enrolled key | The model was wrong: a real gateway shows one, and members charge the link's caller. That commit's change to the clients leaves the offered load alone. Strangers keep their own tests in `mempool/ingress.rs`, but none of those is a load test |
| The thief in `only_enrolled_keys_read_and_a_revoked_key_stops_in_the_pool_and_outside_it` | It shows each new proof that the stolen peer gets | As strict, with the same bound. A keeper keeps a link's newest proof, so no older one can help. The test with long epochs shows an old proof again, on an old link and a new one |
| `a_booking_waits_for_the_round_trips_between_sites_and_an_added_peer_has_a_site` | At least 1.5 round trips became 1, before its first commit | The test was wrong. It is a lower bound, and two peers need only one round trip: the far one notarizes on the proposal and the leader's vote, and sends both its votes back. `a_long_stream_and_its_end_come_back_whole_after_one_round_trip` checks the delay exactly |

## The threat model

We compared it, line by line, with those of 882db9df and dd16e7e4.

| what had changed | now |
| --- | --- |
| The frozen machine's minute of loads, and the expelled owner's, had moved to the reference on sealing | Both are in the threat model again |
| "Spreading its stake over many voters wins a broker few batchers" was gone | Restored, beside its known issue |
| A link that brought a forgery was moved to the strangers' worker. The promise went with the code, in 46981296 | Restored, and [since met again](../decisions/admit-once.md#what-was-tried-against-it) |
| A key that filled its broker's queue kept out no "other" key, and then no "lighter" one | It says what the fair queue gives each other key |
| Room for 8 KB amid strangers had become "4 to 8 KB" | It is 8 KB by arithmetic, unless enrolled keys fill the same queue too. The limit no longer binds enrolled links |

**A revoked key's reading was not narrowed.** 882db9df promised refusal by members from the next block, and by others within 128 blocks. A peer that holds the registry ignores proofs of enrolment,
and any other honours one for 96 blocks and lags by 32 at most. 882db9df did better than it promised at a keeper that held no lease for the key.

## Eased after 7ef6f398

A model that had written none of these changes read them, and made the replacements. A second model then checked those, as is told below.

| test | as eased | finding | now |
| --- | --- | --- | --- |
| The simulation's wait for peers to catch up | A resting peer that had once come within 8 blocks could be 24 behind | The first form was wrong: by design, a peer outside a large pool that no one reads fetches its blocks every 3 s | Such a peer must come within 8 blocks unaided. It is then read from, and all peers must be within 8 at once, by the first deadline |
| The freight checker's dates | Among liars, any block could be dated 10 s after its height was confirmed | The first form was wrong, since seats accept a date that is 10 s ahead. The second excused every block | A liar adds exactly 10 s, and honest leaders then add exactly 200 ms. Only blocks that the log shows in such a stretch are excused. A new planted fault confirms early outside one |
| `old_names` | After an import, an untouched plan with no deed and three writes could be open or closed | Its export equals a stolen name's, so no importer can meet both the first form and the test against leaks | It must be closed, and every other untouched name open. The first form is back as an expected failure, with a known issue |
| `test_openapi.py` | Eleven more operations could answer a valid request with 422, and a batch any malformed one with 200 | Six of them have rules that no schema can state. Five had no such reason | A hook makes the requests keep those rules, so only `book_trip` joins the first list, for `book_appointment`'s reason. A malformed batch that gets 200 must have an `invalid` row |

A stall of over 10 s also looks like a liar's leap. Within a stretch, only the rule that a later read is fresh can catch an early confirmation.

| test | the second reader's comparison with 7ef6f398 |
| --- | --- |
| The simulation's wait | The distance and the deadline are the same. A peer is roused only after it has come within 8 blocks unaided, and by the input that a keeper gives for a reader, so one that never catches up still fails. What is no longer asked, that unread peers be near all at once, contradicts their resting. By reading only |
| The checker's dates | With no liars it is the same, since no height is excused. Among liars it excuses only what seats must accept, and the stretch after a stall of 10 s. It cannot be as strict there and pass a correct log. By reading only |
| `old_names` | Stricter: the restore no longer skips the histories that an export hides, and the leak's expected failure is a plain test. Before any export the first form holds unchanged |
| `test_openapi.py` | The operations of 7ef6f398 have the same statuses. The check of a malformed batch was nearly empty: a made-up row names no facility, so it is `invalid` whatever else is wrong, and any short answer was excused. Now all but the rows must fit the schema, and only `offset` or `limit` excuses a short answer |

The known issue that `old_names` gained is neither a loss nor a wrong answer. A booking or an eviction there is refused with its cause, and the same test shows that the bookings from before the restore keep their doors.

## Still eased

[A later pass](eased-tests-restored.md) found more, and has a row for each. These remain weaker than their first forms, for the reasons there, which [a third model has checked](eased-tests-checked.md):

- Outside a large pool, peers are read from before all must be within 8 blocks at once.
- The freight checker excuses 10 s in a stretch that a read has shown to be postdated, and an unsaved `restored` with no `stranded` before it.
- In the simulated load, a peer's link waits for 1 ms of clients' links, and not for all.
- `old_names` and `refused_after_overload.py` have their first forms beside them, as known issues.
- The test of a `min_height` read's age went with its promise.

None of 882db9df's three is still eased. Plans with churn keep their twins and lying keepers, a revoked founder goes when `harborline stop` would let it, and the limit of 600 ms is now a plain test.

That a client which two brokers share spares the quiet one was long checked only against a model. `an_overloaded_client_spares_a_quiet_broker` now checks it with real clients and peers.

The three blows with no resolution between them are a [known issue](../bugs/consensus/dead-brokers.md), in their first form.

## `scripts/destroy`

With `--liars 17`, its dead and its liars had more than the 66 seats that the log can spare. It now counts the most seats that they can have, broker by broker, and takes fewer keepers and
fewer victims until those fit: four of 30 peers and not six. It refuses any blow that does not fit, and waits until the dead have no seats before the next.
We checked the arithmetic for seven sizes. It [has since passed](eased-tests-restored.md#fixes-that-were-hardly-tested) on 30 peers.

## Failing runs that were never explained

We did not try again: the stalls under `scripts/churn`, which [may have been this](../bugs/consensus/notarized-too-late.md); a peer of 300 that ended by itself, and 30 rounds that 300 peers skipped;
`torture --stakes` booking nothing during its pause; and the failures near capacity.
