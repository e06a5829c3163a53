# A library's watch resumes from a height that a recovery lost

**How it showed.** A program stores height 68. A recovery keeps only the first few blocks, and the new log writes a key at height 9. A watch from 68 never told of that write.

**The cause.** `Client::watch` took a plain height, and the new log uses the lost heights again, as a restored one uses them all. Feeds and Python's watches are built on it.

**The fix.** A watch starts from a `Place`: a height, the federation that gave it out, and a certified block of that log at or above the height. Reads, changes, watches and feeds give
places out, and a program stores their text. One rule, `Core::height_of`, takes these and refuses the rest with `LostPlace`:

- A place of this federation.
- A place of a federation that this one was recovered from, if this log has the place's block. The federation and the height would not do, since a recovery may keep a notarized block at a height where another was certified.
- A bare height, if the genesis has no predecessor and no import. A restored genesis does not name the log that it came from, but it has the roots of its import, even an empty one.
- A bare 0, if no rows were imported.

`Client::vouched_place` takes its caller's word for a height. The gateway uses it once it has [judged an event's id](webhook-ahead-of-the-log.md), so HTTP is as it was.

**Its siblings.** `Freight::changes`, `Freight::watch_facility`, `Client::changes` and `Broker::displaced` take a place too. So does `Request::submit`, where it was worse: a
transaction that had read a slot as free at the lost height 68 wrote over the booking at height 9, since the log looks only for changes after the read.
`min_height`, `get_at`, `header`, `block` and `receipt` give what is true of this log at the height that they name, and a ticket names its federation.

**Tests.** In `freight::restoring`: `a_watch_of_the_library_misses_nothing_silently_after_a_recovery_that_lost_its_last_blocks`, `a_watch_of_the_library_misses_nothing_silently_after_a_restore` and
`a_transaction_of_the_library_that_read_in_a_lost_block_does_not_write_over_a_booking`. In Python, `test_a_watch_and_a_feed_go_on_after_a_recovery_only_from_a_place_that_it_kept`.

**The cost.** After any recovery or import, and in a `dev` federation with `--keys`, a program that passes bare heights is refused until it passes places, even if nothing was lost. After an import that includes 0.
`Changes::to` is a place.
A place from before a recovery takes one old header to check, and fails if no peer has that. A place is refused if its block was lost, though its own height may have been kept.

**Wrong guesses.** To refuse only the heights that lost blocks could have had: no one knows how many were lost unseen. To trust the heights that this client has reached: it may reach the stored one before the watch starts.

## What is left

- `POST /v1/transactions` has `submit`'s fault. Its `read_height` is a bare number, which programs rely on. To refuse that would refuse every such transaction after any recovery, for good, and a field that names
  the federation would help only those who send it. A gateway could remember which keys it has read out at which heights, but would then refuse
  what was read through another. None of these was built. `a_transaction_over_http_that_read_in_a_lost_block_does_not_write_over_a_booking` is expected to fail.
- What an edit `replaces` is a bare number too: an appointment's `sequence`, or the height at which a plan or a run was written. The new log can give a lost revision's number to another.
  `an_edit_of_a_revision_that_was_lost_does_not_replace_another` is expected to fail. No cure has been tried.
- A bare height from an unrelated federation is taken by one that was founded empty. A place is not.
