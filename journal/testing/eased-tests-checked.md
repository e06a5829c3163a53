# The fault tests, against those of 882db9df

The aim is that no fault test is weaker than it was at release 882db9df without a checked reason. A model that had changed none of them checked what [two](eased-tests.md) [passes](eased-tests-restored.md) had left.

## Tests that kept their names

A script paired 1,379 Rust tests, and their helpers, with those of 882db9df. It picked the 64 that had lost a number or an assertion, or gained an expected failure.
Those that concern faults, load or attacks were read side by side, as were all changes to the simulation's seeds and load tests. The script cannot see a changed constant, or a weaker comparison with the same numbers.

Most had only moved into a helper, had become stricter, or had followed a rule that is gone, such as version 1's cells. Three had lost something, and pass again.

| test | what it had lost | now |
| --- | --- | --- |
| `an_overload_from_thousands_of_clients_is_not_kept_up_by_what_they_repeat` | It ran on the newest rules. It was then pinned to version 1, with a twin for version 2, so new logs' rules had no such test | It has a twin for version 3 |
| `a_courier_opens_the_next_full_epoch_at_once_and_the_archive_catches_up_when_the_liar_stops` | The same | The same |
| `a_members_handshake_does_not_wait_for_a_flood_of_calls` | Its first form, an expected failure, was deleted when members got a knock. Clients got none | That form is back for a client, beside its known issue |

## Tests whose names had gone

Each of [those that have a successor](tests-that-are-gone.md) was read beside it. They are as strict, or follow a design that replaced theirs: claims for cells, allowances for the client's guesses, and holders that push their pieces.
One tries fewer cases. `a_rivals_later_claim_hides_no_appointment_whenever_it_is_made` leaves out the two in which the rival comes first, since that claim is now a true booking of the door.

## What is still different, and why

| test | the reason | how it was checked |
| --- | --- | --- |
| Peers outside a large pool are read from before all must be within 8 blocks | They fetch only every 3 s, which is 15 blocks of a busy log | `node/subscription.rs` says and does so, and 882db9df had no such rest. In a pool that is not large no peer is roused, and the test is as it was |
| The freight checker's 10 s | Seats accept a date that far ahead | `CLOCK_SKEW_MAX` is 10 s. Only a run with liars has the excuse, and 882db9df had no such run of freight |
| Its unsaved `restored` with no `stranded` | A new feed cannot know what its reader has heard | 882db9df had no unsaved changes. Every saved one is held as it was |
| A peer's link waits for 1 ms of clients' links | Real links do so | `TURNS_TIME_MAX` in `links/src/scheduler.rs` is 1 ms |
| A vote with no pieces is excused after a lost disk | It was checked when it was first sent | The oracle requires that this peer sent that very vote, and lost it from a disk that was tampered with |
| An old answer to a read with a `min_height` | Its promise and that of reads in a stall cannot both hold | The keys' checker excuses it only if it has its block's true date and was not asked to be `fresh` |
| `test_openapi.py` | `book_trip` may answer 422, and a malformed batch 200 | 882db9df allowed 422 for all of freight, and had neither operation |
| Ten seeds wait for the first block before they read | A fresh read needs a block | They now [run without the wait too](changed-tests-read.md#what-became-of-them) |
| `old_names`, and `refused_after_overload.py` | | The first form of each is there, as a known issue |

## Not checked

No fix was reverted to see its test fail, and the keyring's race with `rekey` still has no test.
