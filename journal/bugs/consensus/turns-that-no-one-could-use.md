# A write waited for a turn that no one could use

**Found by** a separate test of plain keys, on real peers, with transactions that read `.turn/wanted` themselves.

| how it showed | cause | fix |
| --- | --- | --- |
| A keyed transaction took 20 blocks to report its conflict | Its turn covered its marker, and the transaction that stores a refusal wants no turn | No turn covers a key under `.requests/` |
| A broker could not release a held key for 20 blocks | The loser of the race got a turn there, though it may no longer write that key | There is no turn at a held key that has been taken since the loser's read, in that very block included |

**Not chosen.** "No turn at a held key that has a value" is simpler, and would starve a far gateway at its own broker's counter. The window names no writers, so the seats go by the transaction's holder proof, and by whether the key has been deleted since.

**Tests.** `a_turn_does_not_cover_the_marker_of_a_request_key`, `a_keyed_transaction_that_gets_a_turn_stores_its_conflict_without_waiting_for_that_turn`, `there_is_no_turn_at_a_held_key_that_a_rival_has_taken`
and `there_is_no_turn_at_a_held_key_that_a_rival_takes_in_the_same_block`.

**Cost.** For a loser that would get a turn at a held key, a seat indexes the block's writes once, and may check the holder proof again. That was not timed.

A steward that writes over a holder in an earlier block deletes nothing, so that holder can still get a turn. A client gives it back.
