# An owner took a door unseen, behind a mark

Found by a separate check of a record against every promise.

**How it showed.** One transaction of an owner's own program had the ruling "completed", the ruling "evicted" and a bulk eviction, about an appointment three days ahead. Every view of the holder's stayed `booked`, and a rival booked the door.

**The cause.** [An earlier fix](rows-that-did-not-count.md) lets a completed visit keep its record after a sweep. It took the owner's mark for true. And the sweep went by the last mark, while a history goes by a transaction's last ruling, so the holder was not even told of the mark.

**The fix** (`swept.rs`, `holding.rs`). A sweep spares a completed visit only if that had begun by the sweep's block. A transaction whose rulings disagree gives no mark. The test is `no_ruling_hides_a_sweep_from_the_holder`.

**The cost.** A visit that is completed before its start, and then swept with its holder's flooded day, is told as evicted. `an_eviction_on_a_day_with_no_room_for_the_owners_rows_sweeps_the_day` had such a visit, and now waits for its start.

**A wrong guess.** That only time which has passed need be spared. A truck that has been unloaded may have left before its appointment's end.
