# Repeats that two releases knew differently

Found by a separate test of [the fixes for repeats](repeats-that-booked-twice.md), with a gateway of release 9647447a beside a new one. The last row is from a separate test of the operator's tools.

| seen | cause | fix |
| --- | --- | --- |
| Steps of one batch through two gateways left rows out | 9647447a counts `offset` with unusable rows first: duplicates, times that the clocks skip, and rows at a missing facility. The new order did not | `ops/batch/steps.rs` keeps the old order. Which facilities were missing at the first step is kept in the batch's marker, and with no key in the gateway's memory |
| A key that 9647447a had used for a batch booked other rows, and then refused the first ones | That release stored no marker for the batch itself | `ops/batch/unbound.rs` works out from their ids which requests made the broker's appointments nearby, and looks for those rows' markers |
| A repeat under a key that TypeScript had generated was "a different request", or said "Booked" of an evicted appointment | The first call had found a twin. A trip held the twin's first revision to the request, though it had been moved there. A single booking stored a result that 9647447a cannot read | A twin is stored as a new appointment is, and a repeat gives the revision that stood at the marker's height |
| A keyed `facility put` of 882db9df was "a different request" | Its hours were digested as two times, and now come as one range | The range is split for that digest |

The report named batches for the generated key. Bookings, trips and batches were each tried through both releases, and no batch was refused.
The order was first meant to follow from the rows alone. It cannot, since 9647447a's does not.

Tests: `crates/harborline/tests/federation/freight/twins.rs`, `a_key_that_booked_a_batch_under_release_9647447a_takes_no_other_rows` and `the_command_that_saved_a_plan_under_a_key_is_still_a_repeat`.

Cost: the first call under a batch's key lists the broker's claims within eight days of its rows, and reads up to 256 of those appointments and as many markers. Each step parses its sheet once more.

## What is left

- An old batch is found only by the 256 nearest appointments at the new rows' facilities. An appointment that had a window or a hold is found only if a neighbouring row has the same.
  No search can find all. That release left only each row's marker, named by a hash of the key together with the row's whole request, so a key can be tested only against a request that is guessed whole.
  The log does not keep the request. A refused row leaves nothing else at all, and an appointment does not show its window, of which some 50 million fit one start.
  An unused key therefore looks just like one that booked such rows, and to refuse when in doubt would refuse every keyed batch for good.
  A wider search would find more of the rows that have no window. It would read every appointment of the broker before each keyed batch, and was not built.
  `a_key_that_booked_a_batch_under_release_9647447a_takes_no_rows_of_another_year` is the expected failure.
- Steps with no shared key [were mended later](steps-left-rows-out.md).
- A gateway that still runs 9647447a refuses a generated key whose twin had been moved to the wanted time, and says that the request may have been saved. It reads only first revisions.
