# Eased fault tests, after release 9647447a

**Who found them.** A separate reading of the documents and the history, and then a comparison of the tests with those of 9647447a. [An earlier pass](eased-tests.md) had missed or excused them.
One model made all of these changes and judgements. Others have since [read the changes](changed-tests-read.md), and [checked what is still eased](eased-tests-checked.md). [The tests whose names had gone](tests-that-are-gone.md) have a page of their own.

## The simulation's links

| the model | real links | now |
| --- | --- | --- |
| A long message's repeat was dropped until the receiver had read the first, and to clients too | Only to peers of the address book, and only until the socket has the first | Only between peers, and only until the socket has it |
| The background had an eighth of the whole machine while any bulk waited. Votes passed all of a machine's bulk, as they had since 882db9df | Connections share the uplink whatever they carry. A vote waits for all that its socket has | Each connection has the four lanes, with the shares of `links::shares`, and a socket that takes writes until it has 64 KB. Under an upload limit it has one short write |
| Folds had bulk's share | They are in the background lanes | The same |
| Each peer was told its uplink's speed | Only if `upload_kb_per_s` is set | Only with `--limit-uploads`. Each of the four tests among offices runs both ways |
| A peer's link waited for one client's message at most (b4e12afd) | It waits for the turns that are out, up to 1 ms of them | It waits for 1 ms of them. The first model, in which a vote waited for every client's link, was not put back: `links/src/scheduler.rs` exists to prevent that |

The model has no flow control, so a downlink's queue stood for the sender's, and dropped repeats as that would. Only one test still has that. A vote can wait behind a socket's worth at both ends, which is harsher than a real link.
Routers' buffers and TCP's slow start are still not modelled.

No limit, seed or workload changed. The 33 load tests pass or keep to their known issues, and the scripts on slow links pass, but for one new test.

| the slowest booking among offices | with the setting | without | limit |
| --- | --- | --- | --- |
| beside large writes, four peers | 9.5 s | 9.9 s | 12 s |
| the same, twelve peers | 4.0 s | 4.0 s | 12 s |
| beside snapshots | 0.4 s | **14.8 s** | 2 s |

The last is [a known issue](../bugs/archive/snapshots-starved-rounds.md) that had no test, and is now an expected failure. No fix was built. Keeping less of the background in a socket should pass this model,
but a real office queues in its router, so that would mend the test and not the bug. The archive needs a pace that follows delay.

## Restored or replaced

All of these pass, but for the last.

| test | as eased | now |
| --- | --- | --- |
| `as_a_federation_grows_each_keeps_less_and_no_shard_ever_runs_short` | It had 32 more blocks, said to be for spare keepers that wait for the archive | **Replaced.** The blocks are gone. Growth ends by turn 39 of 90. The test failed because its last block, 384, has a draw by stake, which adds a keeper by design. Only that keeper, drawn in that very block, is left out of the counts |
| `test_openapi.py` | `evict_space` could answer 422, and a malformed batch 409 | **Restored** to 9647447a's text. Hooks give the one a day that is to come, and the other an unused key |
| The simulation's wait for peers to catch up | A resting peer was read from as soon as it had caught up, and could then help others | **Tightened.** None is read from until every honest peer has come within 8 blocks unaided. All must then be that near at once, by the same deadline. Unread peers rest for 3 s by design, and only outside a pool of over 64 |
| The freight checker's dates | Among liars, any gap of 10 s excused early confirmations in the blocks that followed | **Tightened.** A read must also have shown a block of that stretch before its date, which no stall can cause. A new planted fault was missed before. `freight-liars`, on seed 5101, had no false alarm in 15,116 calls |
| The freight checker's refusals across an upgrade | The old program's rules counted at any height, even if it had never had the request | **Tightened.** They count only if a call reached it, and only until it was replaced. Two new planted faults were missed before |
| `a_day_shows_a_stranded_appointment_that_is_moved_to_slots_of_another_length_while_the_day_is_read` | The move came before the day's first read | **Restored.** It comes between two reads, and the day must show the old door. The eased form stays under another name |
| An epoch's first payload, in `large_pools.rs` | Only a part had to be sent before the closing certificate | **Replaced,** by `an_epochs_first_payload_is_spread_on_the_beat_and_before_the_last_epoch_has_closed`. The first form was a race: in a trace it held by 4 ms, and seven of the ten ordinary rounds before it lost the same race. The new test withholds the certificate, and requires shreds within 200 ms of the first vote for it |
| `allowances.rs` | The tests made up honest proxies' answers | **Restored.** The harness delivers the question, and real gates answer |
| `a_read_needs_one_honest_keeper_and_with_none_is_never_wrong` | Brokers waited for the first block | **Restored** on its first seed, as `a_read_needs_one_honest_keeper_from_a_federations_first_moment`. With no wait, seeds 3, 4, 7 and 9 fail one or two reads, and fail just as many with no liar at all. So the ten seeds keep the wait |
| `refused_after_overload.py` | Its driver had a thread for each core, and not for each client | **Restored** beside it, as `refused_after_overload_of_threads.py`, which is a known issue |

**A wrong guess.** We believed the growth test's comment, and had the registry hurry round the shards whenever an epoch became safe. That changed nothing, since no keeper was waiting, and it was taken out.

### The overload's driver

The overload ends at second 15, and no request that is due from second 20 on may be refused. These are two runs of each, of a test build, on six cores of a machine whose 32 had a load of 55 to 115.

| driver | the last second with a refusal |
| --- | --- |
| A thread for each core | 19, 24 |
| A thread for each client | 25, 31 |
| The same on two cores, and the peers on the other four | 32, 35 |

In each run, every second's last requests ended at about the same moment, and refusals stopped then. That looks like a driver that is behind its trace, so that the overload itself runs late.
But these runs cannot tell the driver's backlog from the client's, and the eased form failed once too. Recovery within 5 s is still not shown on real peers.

## Changed, and left so

| test | the change | why it stays |
| --- | --- | --- |
| `old_names` | Some untouched names must be closed after an import | Its first form is already an expected failure beside it |
| `test_openapi.py`, before 9647447a | `book_trip` may answer 422, and a malformed batch 200 | 882db9df had neither operation, and allowed 422 for all of freight. A malformed row must be `invalid` |
| The read with a `min_height` | Deleted with its promise | It was an expected failure, and `fresh` now asks for what it wanted |
| Liars are not most of the batchers | By stake, and not by number | The first form was an expected failure. Clients now count and ask by stake. The 4.2 s is one query's timeout, in a new test where 60 of 64 batchers are silent |
| `a_members_handshake_does_not_wait_for_a_flood_of_calls` | It is handed a member's party | The first form was an expected failure that asked a queue to tell equal parties apart. `a_members_call_overtakes_a_flood_of_calls` has the same bound of 200 calls on real sockets, with nothing handed |
| The oracle's votes without pieces | It excuses a repeat after a lost disk | [That vote was checked when first sent](recalled-votes-and-the-oracle.md), and anyone can replay its signature |
| The oracle's safe bundles | Places are counted in the block that called the bundle safe | The quorum is the same. A later block may set a holder's word aside |
| The oracle's takes and choices | They follow version 3's rules | Blocks of earlier versions are judged as before |
| `archiving`, in the ledger's tests | Its peers report epochs too | Honest peers do, and version 3 lets no keeper go until then |
| `a_peer_is_mending_until_it_has_again_what_it_had_gleaned` | The peer stops before the others' volumes are hidden | They now refill from it, and could then rightly mend it. The assertions are the same |
| Tests in `freight/trips.rs`, and `a_keyed_edit_is_not_refused_for_an_appointment_that_was_cancelled_before_it_began` | They allow leases | That was the default, so they test what they did |
| Tests that resume a copied folder, import, restore a backup, `revoke` or `rekey` | They pass `--trust-disk`, `--lost-root`, `--key` or `--force` | The commands now refuse without those |
| A bare `read_height` after a recovery, in `closing.rs` and `freight/restoring.rs` | It gets 409 | Taking it could confirm a slot twice. CHANGELOG.md has the step |
| `a_damaged_file_opens_with_all_of_its_rows_or_with_none`, `damage_that_a_write_comes_upon_costs_only_its_shard` | A shard may be called damaged, where it was absent | It is no longer erased, and is still never served |
| The freight checker's unsaved `restored` | The feed need not have told `stranded` first | A new feed cannot know what its reader has heard. A plan must have stranded the appointment, and the planted fault is still caught |
| The freight checker beside 9647447a | It does not judge that release's known bugs | Only the new runs side by side have that excuse |

This pass did not compare `recovery.rs`, `serial.rs`, `gaps.rs`, `last_copies.rs` or the block store's tests.

## Fixes that were hardly tested

| fix | now |
| --- | --- |
| An edit or a ruling after its hold has lapsed | It already has `a_confirmation_an_edit_or_a_ruling_that_arrives_after_its_hold_has_lapsed_is_a_conflict` |
| The stall of seed 6211 | It [was reproduced](outside-check-before-the-release.md#the-stall-of-seed-6211) before this pass |
| `scripts/destroy` | `scripts/destroy 30 --liars 17` passed on real peers: 15,708 commits, with none failed or unknown, no violation, and a good audit |
| The keyring's race with `rekey` | Still no test |
| Tests that were never run without their fixes | Not done: no fix was reverted |

## Tests that protocol version 4 changed

| test | what happened | now |
| --- | --- | --- |
| `a_read_needs_one_honest_keeper_from_a_federations_first_moment` | A new genesis gave seed 1 a story in which two reads gave up after their 2 s, before the first block. That block takes 2.5 s in every version, and seeds 3, 4, 7 and 9 always failed so | It is an expected failure, which excuses only those reads. A copy runs on version 3, with the same seed and the whole assertion |
| `a_gateways_appointment_at_any_of_60_doors_weighs_at_most_900` | A firm's first keyed request writes one more row | That request may weigh 966, and the three after it 900 |
| `no_load_is_sealed_to_a_rival_with_a_late_deed` | Freight is no longer written under version 2 | It books once the log has version 3 |
| `no_appointment_is_lost_or_doubled_while_gateways_die_and_lose_their_disks` | Its caller had no sealing key, in a firm that books freight, and is now refused | The caller takes the changelog's upgrade step. Without `--appointments` it stays keyless |
| `a_key_that_booked_a_batch_under_release_9647447a_takes_no_rows_of_another_year` | Its loads were refused for another reason, since each has a door | It sends other loads, and still fails as expected |
| `the_status_of_a_peer_of_the_last_release_is_read` | The last release is now 0.2.0 | It reads a status of 0.2.0 |
| `test_the_gateway_keeps_to_its_document` | `share` and `ignore` must name columns of the sheet, which no schema can say | A hook makes them do so |
| the outside check of requests | A replayed refusal now has `repeat`, and no appointment | `current` is checked in every repeat that has an appointment |
| `a_row_books_no_second_door_for_a_load_that_is_punctuated_otherwise` | `A-11` and `A1-1` in one sheet are now one load, as they were in two sheets | The second row must be refused, and both must be booked once with `second_door` |
| `after_a_recovery_a_ticket_has_failed_if_and_only_if_every_block_of_its_window_shows_that` | It failed once, and showed [a bug](../bugs/client/ticket-of-an-abandoned-block.md) | That is fixed. The draft may name the loss in either way, and the faults, the timing and the tickets' fates are as before |
| `tests/test_version_3.py` | A gateway's port was 9856, which `dev` claims for the older fixtures as the first of their block of 32 | Its gateways have lower ports |
