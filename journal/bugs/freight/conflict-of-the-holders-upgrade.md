# A conflict of zone rules that the holder's upgrade brings reaches no feed

**Found by** reading.

**How it shows.** A holder upgrades to a program whose time zone rules differ from those that a plan was saved with, at the time of an appointment. Look-ups and lists call that appointment stranded, and say who must upgrade. No feed or webhook tells. It keeps its door and its instant.

**Cause.** A feed [judges by the owner's record of the rules](hidden-changes-of-zone.md#with-a-false-record-of-the-zones-rules), and strands only for a conflict that a later plan has brought. An upgrade writes nothing to the log.

**Fix.** [One function](strandings-had-fifteen-judges.md) gives both what views show and what a note may say. A feed tells of any difference between the first and the last note, as unsaved, under the height of the plan. Nothing is written, since the holder's gateways that have yet to upgrade would undo a note.

**A wrong guess.** That an unsaved change needs a block of its own making. The later of the plan's and the revision's names it as well, and is the same in every feed.

**Test.** `a_feed_tells_of_a_conflict_of_zone_rules_that_the_holders_own_upgrade_brings`, which also has the conflict end.
