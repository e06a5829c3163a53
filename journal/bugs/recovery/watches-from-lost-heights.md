# A library's watch resumes from a height that a recovery lost

**How it showed.** A program stores height 68. A recovery keeps only the first few blocks, and the new log writes a key at height 9. A watch from 68 never told of that write.

**The cause.** `Client::watch` took a plain height, and the new log uses the lost heights again, as a restored one uses them all. Feeds and Python's watches are built on it.

**The fix.** A watch starts from a `Place`: a height, the federation that gave it out, and a certified block of that log at or above the height. Reads, changes, watches and feeds give
places out, and a program stores their text. One rule, `Core::height_of`, takes these and refuses the rest with `LostPlace`:

- A place of this federation.
- A place of a federation that this one was recovered from, if this log has the place's block. The federation and the height would not do, since a recovery may keep a notarized block at a height where another was certified.
- A bare height, if the genesis has no predecessor and no import. A restored genesis does not name the log that it came from, but it has the roots of its import, even an empty one.
- A bare 0, if no rows were imported.

`Client::vouched_place` takes its caller's word for a height. The gateway uses it once it has [judged an event's id](../gateway/webhook-ahead-of-the-log.md).

**Its siblings.** `Freight::changes`, `Freight::watch_facility`, `Client::changes` and `Broker::displaced` take a place too. So does `Request::submit`, where it was worse: a
transaction that had read a slot as free at the lost height 68 wrote over the booking at height 9, since the log looks only for changes after the read.
`min_height`, `get_at`, `header`, `block` and `receipt` give what is true of this log at the height that they name, and a ticket names its federation.

**Tests.** In `freight::restoring`: `a_watch_of_the_library_misses_nothing_silently_after_a_recovery_that_lost_its_last_blocks`, `a_watch_of_the_library_misses_nothing_silently_after_a_restore` and
`a_transaction_of_the_library_that_read_in_a_lost_block_does_not_write_over_a_booking`. In Python, `test_a_watch_and_a_feed_go_on_after_a_recovery_only_from_a_place_that_it_kept`.

**The cost.** After any recovery or import, and in a `dev` federation with `--keys`, a program that passes bare heights is refused until it passes places, even if nothing was lost. After an import that includes 0.
`Changes::to` is a place.
A place from before a recovery takes one old header to check, and fails if no peer has that. A place is refused if its block was lost, though its own height may have been kept.

**Wrong guesses.** To refuse only the heights that lost blocks could have had: no one knows how many were lost unseen. To trust the heights that this client has reached: it may reach the stored one before the watch starts.

## A read height over HTTP

**How it showed.** `POST /v1/transactions` had `submit`'s fault, and booked a slot twice. Its `read_height` is a bare number, which programs rely on, so it cannot just be refused.

**The fix.** A read of a key or a folder gives its `federation`, and a transaction may send that back. Any gateway takes its own federation's, and refuses another with 409.
In a log that follows another, a gateway takes a bare height only if it has itself given out each of the `reads` at that height or later, and one of them, or a key that is written,
at just that height. A listing's first page counts for its keys. `gateway/served.rs` remembers the last 64 heights, and 262,144 reads at most. A height that the seats will find too old is left to them.
A log follows another if it was recovered, or has an import: `Genesis::follows_another`. The made-up rows of `dev --keys` are none, since a bare height must work there through any gateway.
At first no test federation's import counted, and `dev --import` booked a slot twice. Genesis now tells the two apart by its name, `dev` or `dev-imported`, so its format is the same.

**Tests.** `a_transaction_over_http_that_read_in_a_lost_block_does_not_write_over_a_booking`, `a_transaction_over_http_that_read_before_a_restore_does_not_write_over_a_booking`,
`a_test_federation_refuses_a_read_height_of_the_log_that_it_imported` and `a_test_federation_with_rows_from_the_start_takes_a_read_height_from_any_gateway`. The command line and the console send no read height.

**The cost.** In such a log, for good, a program that names no `federation` gets 409 if it read through another gateway, or before this one restarted, or took its height from a status, a stream or a write.
A gateway there holds up to about 20 MB more. A request key's marker can store one more kind of refusal.

**Wrong guesses.** To take a height if nothing that was read has been written since the recovery: the lost blocks may have released the slot, which the new log still has booked.
To take any height at which a value that the gateway gave out was unchanged: any look at the new booking would then vouch for the lost read.

## What an edit replaces

**How it showed.** A move that had read the lost sequence 1 replaced a colleague's move, which the new log had given sequence 1 too. The version of a plan or a run is a height, and had the same fault.

**A first fix, which fell.** A later log added a mark of its federation's id to each height, and an appointment's first change there added 1,000 to 10 million to its sequence. But one pair of later logs
in a million had the same mark, and one in 10,000 the same leap. Many lost changes passed a leap. And a notarized block that a recovery kept had the numbers of any other that was certified at its height.

**The fix.** A version says what was read, and not where. An appointment has a `version` too, which is 52 bits of a hash of its record. In a log that follows another, a plan's or a run's is such a digest of its height
and of the plan or the size, and a sequence is refused. So an edit that is taken has read a revision with just the content that it replaces, but for one chance in 2^52, which is all that JavaScript's numbers leave room for.
A first log has no rival revisions, and goes on taking heights and sequences. The leap stays, for calendars, and nothing that is saved rests on it. The console sends versions, and compares two sizes of a run by height.

**Tests.** `an_edit_of_a_revision_that_was_lost_does_not_replace_another` and `an_edit_of_a_revision_that_an_export_lacks_does_not_replace_another`. Three more failed under the first fix:
`an_edit_of_a_lost_revision_does_not_replace_another_that_has_leapt_to_its_sequence`, `a_version_in_a_log_that_follows_another_does_not_follow_from_its_height` and
`an_edit_of_a_rival_blocks_revision_does_not_replace_the_one_that_a_recovery_kept`. The last two send the numbers that a log with the same mark, or a rival block, would have given out. They do not make that log or block.

**The cost.** After any recovery or import, even one that lost nothing, a program that `replaces` a sequence gets 409 until it sends the `version`. A plan's or a run's version from a first log is refused, even if its revision was kept,
and a repeat under a request key answers with the new one. Digests stay the same through later recoveries. A sequence may have a gap. In such a log the console refuses a move or a cancellation from the board until it has read the appointment.

**Wrong guesses.** To count recoveries in genesis: two recoveries of one backup have the same count, and a restore has none. To leap further: a calendar takes only 31 bits. To keep the numbers of the blocks that were certified:
genesis does not say which those are, and a field for that would end every federation of this format.

## A version with a decimal point

**How it showed.** A sound move was refused as changed, where its program wrote the version as a float: `7678342179381249.0` was read as one more. So too a fraction in a load's details could
come back with another last digit.

**The cause.** Unless it is asked to be exact, the JSON parser rounds twice when a number's digits pass 2^53.

**The fix.** The workspace asks for `float_roundtrip`. The tests are `a_version_that_is_written_with_a_decimal_point_is_not_rounded` and `a_fraction_in_the_details_keeps_its_last_digit`.

**The cost.** A booking with such a fraction, which an earlier release saved under a request key, is another request to this one. Its repeat is refused, and books nothing.

## An export with no rows

**How it showed.** A stream in a federation that was restored from such an export resumed from an id of the old log, with no notice. Its versions were bare heights too.

**The cause.** Ids and versions took a log for a first one if it began with no rows. Places asked whether it had an import.

**The fix.** All three ask whether it had an import. A recovery hands on the roots of an import that had no rows, since nothing else in its genesis tells that from no import. Without them, the ids
that it kept would change. The test is `an_export_that_has_no_rows_begins_another_log_and_a_recovery_does_not_forget_that`.

**The cost.** Such a federation has the tagged ids and long versions of any other that was restored.

## What was tried against these

A transaction with a request key and a bare height keeps its first answer through a recovery, and through a restart that empties the gateway's memory, and a height from before the recovery is too old:
`a_keyed_transaction_with_a_bare_height_keeps_its_first_answer_through_a_recovery_and_a_restart`. One backup that `dev` recovers twice becomes two federations. By reading, a 409 is stored only by a
transaction that finds the marker empty, so the request cannot be saved before or after it. A repeat through another gateway may so refuse a request that was still on its way, and then both calls get that refusal.
An appointment has one version in a booking's answer, its repeat, a look-up, a list and a history, through two gateways, and after a `rekey`, a recovery or an import. A move there and back changes it.
A keyed move that named a sequence keeps its first answer through a recovery. A digest covers only what is stored in the clear.
Nothing in the console, calendars, webhooks, Python or the command line takes a version for a height, or a sequence for a count. `outside/freight/check.py` does both, and runs only in a first log. [`recovery-edits`](../../../outside/README.md#recoveries) does neither, and checks transactions, edits and streams across three recoveries.

## What is left

- A bare `read_height` of a lost block is taken if the same gateway has given out the same reads again, one of them at just that height. The request is then, byte for byte, what that second
  reader may send, so it cannot be refused while a plain read and write works. `a_lost_read_height_is_refused_though_its_key_has_been_read_at_that_height_again` failed until such a recovery required a read height to name its federation.
  A request that names its `federation` is safe.
- A folder that an earlier release's `dev --import` made has the name `dev`, and passes for one of `dev --keys`.
- A bare height from an unrelated federation is taken by one that was founded empty. A place is not.

## The gateway no longer guesses

Remembering which reads a gateway had served was a guess: a new read at the same height vouched for a lost one. That code is gone, and such a log takes a `read_height` only with its `federation`.
Starting the new log above any height that the old one could have reached was rejected, since heights are the log's leaves.
Requiring the field after every recovery would break programs for nothing, so genesis records whether the recovery kept every block. Drafters judge differently whether a liar may be hiding blocks,
and must make the same genesis, so blocks that are only `unproved` do not count. An import of JSON lines is not a restore, and needs no field.
