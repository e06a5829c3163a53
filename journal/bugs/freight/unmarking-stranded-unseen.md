# Taking a mark back stranded a visit, and no feed told

Found by a separate check of a record against every promise.

**How it showed.** An owner marked a visit, closed its door, and took the mark back. Lists showed it stranded. The facility's feed and webhook ended with `booked`.

**The cause.** No plan strands a marked visit, so the edit wrote no notice. Nor did the ruling.

**The fix** (`dock/ruling.rs`). The ruling carries the notice that is due, by the rule that a holder's own notes follow. The test is `taking_a_mark_back_tells_of_the_stranding_that_it_hid`.

**The cost.** One more row in that case. The revision's change is `stranded`, and not `unmarked`.
