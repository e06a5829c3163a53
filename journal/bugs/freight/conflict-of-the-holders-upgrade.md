# A conflict of zone rules that the holder's upgrade brings reaches no feed

**Found by** reading. It is open.

**How it shows.** A holder upgrades to a program whose time zone rules differ from those that a plan was saved with, at the time of an appointment. Look-ups and lists call that appointment stranded, and say who must upgrade. No feed or webhook tells. It keeps its door and its instant.

**Cause.** A feed [judges by the owner's record of the rules](hidden-changes-of-zone.md#with-a-false-record-of-the-zones-rules), and strands only for a conflict that a later plan has brought. An upgrade writes nothing to the log.

**What was weighed.** No fix was built. A saved note would be undone by the holder's gateways that have yet to upgrade, and they would go on correcting each other. An unsaved change takes its height and its id from the block that made it, and here there is none.

**Test.** `a_feed_tells_of_a_conflict_of_zone_rules_that_the_holders_own_upgrade_brings` is expected to fail.
