# A slow transaction that only read a busy key starved

Found by a separate test of the core.

**How it showed.** A transaction of half a second read a busy key or folder, and wrote elsewhere. It conflicted 66 times, until its deadline. So did a booking whose rival kept moving among its better choices.

**The cause.** [A turn](../../decisions/turns.md) covered only the keys that its holder writes.

**The fix** is in protocol version 3. A transaction that has lost a read gets a *reader's turn* at every key and folder that it names. On real peers the same transactions are saved in 6 s.
A slow reader needs the writers to wait, and seats cannot tell it from a liar. So any fix lets a liar delay writes, and each rule bounds that.

| rule | without it |
| --- | --- |
| The turn covers only what its broker could write: an open namespace, its own, one that it is the steward of, or a held key that has been released since its read | Anyone could keep a holder from its own booking |
| After it, no broker gets a reader's turn at that name for twice as long | Three liars could close a folder for good |
| A writer's turn that was given earlier outranks it | One liar could spoil every turn of a slow writer |
| Its broker gets no writer's turn there during that rest | Two liars could keep a key between them, where it takes three |
| It covers all of those names or none | Two folders could rest out of step for ever |
| A transaction that writes nothing gets none | To give a turn back would ask for another |

**Wrong guess.** We had thought that a read needs two marks, and its weight pays for one. The second only says whose rest it is, and a rest that binds everyone needs no name.

**Tests.** `protocol`: `a_reader_of_a_busy_key_or_folder_gets_a_turn_at_all_that_it_reads` and its neighbours. `client`: `a_slow_reader_of_a_busy_key_is_saved`, `a_slow_reader_of_a_busy_folder_is_saved` and
`a_rival_that_keeps_leaving_and_retaking_better_choices_starves_no_booking`. In the last, the rival writes from within the booking's own body. It used to wait there for each write, and so would have sat out any turn. It now goes on after a second, and still starves the booking without the fix.

**Cost.** Writers to a folder wait for one attempt of its starved reader. A liar can hold up a whole open folder for 20 blocks in every 60, where it had to name each key. It could already overwrite any key there.
For 20 blocks after a reader's turn, each write costs a seat two more hashes and look-ups, which was not timed. Freight's namespaces are held, and claims wait for no turn.

## What is left

A reader of what only a rival may write still starves, and that includes a listing of a held folder. A turn there would let anyone delay a holder's cancellation. `a_slow_reader_of_a_busy_key_that_only_a_rival_may_write_is_saved` shows it.

A rival that asks for turns itself can spoil a reader's, by a writer's turn in its folder or by being first after each rest. `a_rival_that_asks_for_turns_itself_does_not_spoil_a_readers` shows the first.
