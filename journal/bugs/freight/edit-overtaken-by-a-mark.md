# An edit that a mark overtook called the marked visit stranded

**Found by** a separate check of a record against every promise. It mirrors [a ruling that an edit overtook](marks-and-strandings.md).

**How it showed.** A truck was marked as arrived while a colleague closed its door. The holder's history and webhook had `arrived`, `stranded` and `restored`, though no plan strands a marked visit.

**Cause.** An edit's notes had no guards, so that no holder could hold the edit up. Its late notes were also chosen before their transactions began.

**Fix.** A transaction that notes a stranding conflicts with any row that the owner has signed meanwhile about that holder on that day (`first_notes`). A transaction of late notes reads their days again, and leaves out the marked visits.

**Test.** `an_edit_that_a_mark_overtakes_does_not_call_the_marked_visit_stranded`, for visitors and for the owner's own visits, and for both kinds of note.

**Cost.** Such an edit is tried again if the owner rules on that holder's visits of that day meanwhile. A transaction has 255 guards, so notes for further pairs of a day and a holder follow the plan, as those past the 512th do. Each transaction of late notes takes one more read.

**Rejected.** To guard the notes themselves would let a holder starve the edit. To skip such a note in the replay would lower sequences that have been shown.
