# A reading of the changed tests

A model that wrote none of these changes read them at aa0a7495, beside 6668ff8b and release 9647447a, and ran none of the tests, so what their authors say of particular runs is unchecked.
The findings are of that commit. [What became of them](#what-became-of-them) is below.

| test | change | finding |
| --- | --- | --- |
| `ledger/presence.rs` | The 32 extra blocks are gone. One keeper, added in the last block, is not counted | The rule is as stated: `rotation.rs` draws at such heights. The release's deadline and bounds are back. **Weaker than the release by that one keeper.** It could also require that the shard is the one whose turn it was |
| `ledger/serial.rs` | Up to 600 seeds became 60 on version 2 and 200 on version 3 | Version 2 is as at the release. Version 3 checks verdicts on more seeds, but **has 200 and not 60** in which to meet every kind of race |
| `large_pools.rs` | A new test withholds the closing certificate, and wants shreds within 200 ms of the first vote | The release's test is unchanged, so this is stricter. It shows that spreading does not wait for the certificate. Nothing now requires shreds to come first in an undisturbed run |
| `gaps.rs` | No wait before the damage, and the probe leaves out the WAL | The reason holds. Stricter, with the same deadlines |
| `draining.rs` | An expected failure must now pass, and a slow refill is a new one | Stricter. The first has the same workload and limits. The second shows that the fix is partial |
| `slow_links.rs` | Four tests also run with no upload limit | Stricter, with the same limits. Snapshots with no limit, which is the default, are an expected failure |
| `story.rs` | No resting peer is read from until all have caught up | Stricter than the release. Still weaker than its first form, as the journal says |
| `limits/` | Lanes and a socket for each connection, and 1 ms of clients' turns | The constants match `links`, and it is mostly harsher. **Easier than the release in one way:** long repeats between peers are dropped, as real links do, but at the downlink too. Folds also have less than bulk's share now. The model's two unit tests let a vote wait longer, to match |
| `tests/seeds.rs` | Reads among lying keepers, with no wait for the first block | An addition with the same assertion, on seed 1 only. The journal says that four of the ten seeds fail so, even with no liar, and this change adds no expected failure for them |
| `last_copies.rs` | Two tests gain twins for version 3 | Version 2 is as strict as before, and the twin that wants four offices for each shard is stricter. `under_version_3_laptops_displace_an_office_from_no_shard` took the first moment with eight snapshots and eight shards, so a later displacement passed. It now wants eight shards at every look, until twelve epochs later |
| `recovery.rs` | A ticket that was never sent may be `unknown`, if the draft names a lost block in its window | The reason is true. **Alone it is weaker than the release,** since it then takes either answer |
| `successors.rs` | A new test stages a recovery with and without a lost block | It makes up for that: each case allows one answer, for a saved ticket and an unsent one. It does not stage a lost block outside the window |
| `custody/world.rs` | A keeper that is leaving a shard still has its copy | The reason is true: `node/own_entry.rs` and the feeder go by that list too. No assertion changed, and a new test requires that copies are kept and then freed. This model assumes that a real peer keeps them |
| The block store's lost file | It calls `take_stock`, on real headers | Stricter, with the same assertions. The scrub was fixed to pass it |
| `evicting.rs` | The visit has begun before it is marked completed, and the flood is later | The assertions are the same, but **the workload changed** with the rule: a sweep now evicts a future visit that was called completed. A new test requires that, by a raw amendment and not by `evict_all` |
| `allowances.rs` | Real gates answer for honest proxies | The reason is true. Stricter, with the same assertions |
| `untold/` | Three new tests. One old test takes the first change within 180 s, and not the first batch | A feed now sends notices with no changes. The deadline and the kind are the same. **Slightly weaker:** any number of empty batches may come first |
| 32 or 33 deletions, in `old_names.rs` | Brought back from 882db9df. A name is refused after 33, and not 32 | Stricter than the release, which lacked it. It holds both sides: after 32 the name must be made and booked. **Narrower than 882db9df,** whose bookable name had all its keys deleted, and not only its plan or its deed |
| `outside/freight/check.py` | Unsaved posts are left out of a webhook's order by height. No appointment's sequence may fall | The reason is true, but it is **weaker, and more so than it need be.** Unsaved posts share their revision's sequence, so a `restored` and a `stranded` that are swapped now pass, as does one ahead of its own revision. Each appointment's posts should be ordered by sequence and then height. No fault was planted for this. Feeds lose nothing |
| `outside/requests/check_log.py` | A peer that may exit must not have died of a signal | Stricter |
| Three scripts that reproduce findings about backups | They give `backup restore` the `--key` that `backup save` printed | As strict: no assertion changed. The forged backup is tried with the true key, and the true backup must then restore. None tries a restore with no key |

## What became of them

Another model, which had written none of those changes either, made these and ran them. None found a fault in the product.

| test | now |
| --- | --- |
| `outside/freight/check.py` | Each appointment's posts are ordered by sequence, then by height, and a revision goes before what is unsaved. Two planted faults were missed before, and are caught: a swapped `stranded` and `restored`, and a `stranded` ahead of its revision. The same posts in the right order raise no such alarm, nor did `freight-upgrade` on seed 7846, with 17 unsaved posts. Beside release 9647447a, which posts the height at which it found a change, a repeat of the last unsaved post may be lower |
| `limits/`, its unit tests | They test the model, so a vote that waits longer there is harder on the product. But they had become loose. The bulk has its 50,000 bytes again, and each message's arrival is held to the byte. A vote waits for exactly one turn of another connection |
| `limits/`, the downlink | It drops no repeat, as at the release. The 34 load tests and the scripts on slow links pass or keep to their known issues, but for one: the large snapshot at 5 Mbit/s missed its 150 s. A real sender would be held back there, and would drop those repeats. So that test alone asks for the stand-in, and a twin has the release's model and its 1,800 s |
| `tests/seeds.rs` | All ten seeds also run with no wait. A read may fail only if it has waited its whole 2 s and there is still no block, as all seven that fail have. No fresh read is possible then, and a start may take 15 s, so that is no known issue |
| `untold/` | The stranding must be the only change, and in the last batch. Before it may come one notice that the plans cannot be read, and one that they can |
| `ledger/presence.rs` | The release's assertions hold whole, with no keeper left out, one block before its deadline. The last block may only add one keeper, to the shard whose turn it is |
| `ledger/serial.rs` | Version 3 must meet every kind of race in the first 60 seeds, and still checks 200. The race for a deed comes in only three of those, so a change to version 3's lots may call for a test that stages it |
| `old_names.rs` | A name whose every key was deleted 32 times must be made and booked too |
| `last_copies.rs` | Not changed here. It belongs with [the kiosks' bug](../bugs/storage/kiosks-take-the-shards.md) |

Two later changes had had no separate check.

| test | change | finding |
| --- | --- | --- |
| `rows_that_share_a_transaction_get_no_ticket_of_it` | The third row is `failed`, and was `unknown` | **Right.** It is beyond the daily limit, so it waits for the other two and is never signed. But the test took that on trust. It now reads what is sent, and every transaction must have just two takes |
| `a_rerun_that_began_at_release_9647447a_does_not_go_by_the_order_of_an_unfinished_run`, in `twins.rs` | It expects 409. It was an expected failure that wanted row 2 | **Right.** The same request is also the first run's second step, which is owed row 1, so only a refusal is true to both. It now also requires that the refused step booked nothing |
| `steps_leave_no_row_out_across_a_new_sealing_key_or_under_a_request_key_each`, beside it | Its steps with a key each had moved from version 3 to version 2 | **Narrower.** They now run on both |

## Six later changes

A model that wrote none of these read them.

| test | change | finding |
| --- | --- | --- |
| `an_owners_feed_tells_each_revision_of_hundreds_of_holds_under_one_id` | It expects two more revisions | They are of the claim under the id of all zeros, which used to be hidden. It still compares the whole feed |
| `a_rival_that_keeps_leaving_and_retaking_better_choices_starves_no_booking` | The rival gives up a blocked write after 1 s | The rival writes from the booking's own body, so no fix could have passed. Its author saw it still fail without the fix |
| `a_key_gets_the_only_copy_of_its_shards_back_however_often_it_is_revoked` | The revoked peer may write, and is no kiosk | A kiosk no longer gets a shard's only place. The assertions are the same |
| The slow link's large snapshot | It alone keeps the model in which a downlink drops repeats | Its limit of 150 s is unchanged. A twin has the model and the limit of release 882db9df |
| `last_copies.rs`, the laptops' twin | It checks at every look, for twelve more epochs | Stricter, and now as its name says |
| `under_version_3_a_laptop_frees_shards_and_an_office_that_was_away_does_not` | [Replaced](../bugs/storage/office-counted-before-it-refilled.md), after it failed | The design lets an office free a shard that is not precarious, so the old claim was false. The three other offices are held to the same moment. **Weaker in one way:** the office that was away has the suite's usual patience to refill, and not 40 blocks |

## The owner's move

A model that wrote none of commits 03327e1b to a8e7467c read their changes to existing tests. Most follow from two new rules: there is no no-show before the start, and a late truck can be moved for twelve hours.

| test | change | finding |
| --- | --- | --- |
| `taking_a_mark_back_tells_of_no_closure_that_has_ended_meanwhile` | It waits for the start | As strict: no assertion changed |
| `a_no_show_cannot_erase_itself` | It tries both changes twelve hours after the end | Right for the move. **Weaker** for the cancellation, which is still refused from the end on. That is checked again |
| `a_change_that_was_signed_in_time_is_refused_in_a_block_that_is_too_late` | A move's deadline is twelve hours later | As strict: all five cases remain, each at its deadline |
| `an_eviction_on_a_day_with_no_room_for_the_owners_rows_sweeps_the_day` | One row less of padding | As strict: the mark has one more, so the same room is left |
| The generated searches in `indexed.rs` | Two draws in fifteen are an owner's move | The same checks on more kinds of history. The seeds give other histories |
| The gate's token, in `gate.rs` | Its no-show is now an arrival, and a running visit's test has the no-show | The token is held to two more refusals. **Weaker:** nothing checked a no-show in the holder's list, on the owner's day or in the report's file. The running visit's test now does. That a rival sees no mark is checked for the other two marks only |
| `a_stray_no_show_erases_no_time_of_a_visit` | The visit is running | As strict, and it checks more |
| `liars.rs` and `side_effects.rs` | Another mark stands for the no-show | As strict: any mark serves there |
| `a_mark_on_another_days_appointment_warns_and_is_found_as_it_was_spelled` | `--state no-show` need only exit with 0 | **Weaker:** that spelling could have found nothing. The running visit's test now has it find one |
| `rules/tests.rs`, the day's stretches | They end where time was freed | As strict |
| `rules/tests.rs`, the daily limit | It leaves out any appointment that an owner has ever moved, or that has ever freed time | **Weaker than the rule,** which counts one again once its holder has taken new time for it. Not changed |
| `rules/tests/stops.rs` | An owner's move does not excuse a sync that acts | As strict: the holder's own moves are the only ones that it excused |
| `test_stops.py` | An arrival stands for the no-show | **Weaker:** the advice for a no-show's stop went unchecked. A new test checks it on a running visit |

The generated stops then failed with "the place does not match". Their owners now move visits, and an edit of a stop rightly leaves it where the owner has put it. So a request that takes no time may instead match the place before the owner's moves. The reader above made that change, and it has had no separate check.
