# Version 1's revisions were missing from an owner's feed, and its cancellations from lists

**Found by** a separate test of the operator's tools.

**How it showed.** After an upgrade, an owner's feed from height 0 was empty. Its report, and both firms' lists, lacked a cancelled appointment.

**Cause.** Those views went by claims, cells and the copies under a day. A cancellation had deleted the last two.

**Fix.** They read the holders' records too. The feed follows the records of each broker that wrote a cell.

**Test.** `an_owner_sees_version_1s_revisions_and_cancellations_as_their_holder_does`.

**Cost.** At a facility of version 1, a program's first report, list of cancelled appointments or look-up of an unknown id reads every broker's old records.

**Rejected.** Finding holders by the cells' tombstones, since a later booking writes over those.
