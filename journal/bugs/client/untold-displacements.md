# A watch that no longer told of displacements

**How it showed.** A quiet folder's watch reconnected at once, from its last event's id. It got a `notice`, and a rival's write over its broker's booking then came as a plain change.

**The cause.** A stream learned what its broker held by reading the folder at the height that it started from, and keepers answer for only 64 blocks. An id moved only with a change, so a quiet stream's was soon older.
If that read failed, for any reason, the stream held nothing for good.

**The fix.** If the folder cannot be read as it was, it is read as it is: a row that has not been written since was held then. For a key that has been written since, the row before is found from the key's history and its block.
So a displacement during the break is told too, and the stream works even if neither read does. A `notice` names any key whose earlier block is gone, and any other trouble ends the stream before its id moves.
A quiet stream also gets an empty `changes` event every 32 blocks or so, which keeps its id recent.

**Tests.** `a_watch_that_reconnects_after_a_quiet_spell_still_hears_of_a_displacement`, and `a_watch_that_resumes_after_a_long_break_hears_of_displacements_during_it_and_after_it`, which names an old id.

**The cost.** After a long break, a history for each key that rivals wrote meanwhile, and a rebuilt block for each of those that had been written before.

**What broke it.** An imported row's history begins at height 0, and the stream stood still for the gateway's patience while it sought that block. It now gives its `notice` at once:
`a_watch_that_resumes_over_an_imported_row_says_at_once_that_it_cannot_tell_who_held_it`. No block holds an imported row, so a long break that it is written over in brings a `notice` and no `displaced`.
