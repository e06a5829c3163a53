# One broker's gateways of two releases corrected each other's notes

**Found by** a separate test of views and feeds.

**How it showed.** One edit led to eight revisions, `stranded` and `restored` in turn.

**Cause.** Release 9647447a strands [a marked visit](marked-visit-stranded.md) and [some appointments under a new slot length](slot-length-stranded.md). This one does not, and each repaired the other's note.

**Fix.** A `stranded` note names its rules by a control character, which every release drops from the reason. A holder does not take back its own note that judged the plan in force by other rules.

**Test.** `a_holder_takes_back_its_own_note_unless_that_judged_the_same_plan_by_other_rules`.

**Cost.** One byte in a note. The earlier release's `stranded` ends the history until the next edit of the plan. Look-ups and lists go by the plan, and feeds tell an unsaved `restored`.

**Rejected.** Taking back no note under the same plan would leave an overtaken one standing.

**Left.** While an owner or a holder runs 9647447a, each later edit of the plan can add one more pair of revisions.
