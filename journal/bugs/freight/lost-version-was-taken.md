# An edit that replaced a lost revision was carried out

**Found by** a separate test of the operator's tools.

**How it showed.** A recovery lost a booking and its edit. The booking was sent again under its key and given another load, and the lost `version` then cancelled it.

**Cause.** A new appointment's sequence starts at 0 in any generation, and a version did not digest the load.

**Fix.** In a log that follows another, an edit whose sequence has not leapt ends with an empty piece. That puts the sealed load into the version.

**Test.** `a_lost_version_does_not_name_another_edit_…`.

**Cost.** One more row for such an edit. Release 9647447a reads the piece as nothing and gives that revision and all later ones another version, so [reading through one release and writing through the other gets 409](two-versions-of-one-revision.md).

**Rejected.** Digesting every load, or the generation, would void versions that 9647447a gave out.

**The first version was still the same.** A lost booking that was sent again under its key got the same id, door and time, and so the same version. [A check under recoveries](../../testing/checks-of-version-4.md#the-failure) then saw a lost version accepted.
Now an appointment whose first claim was written after a recovery or a restore, under protocol version 4, has that generation in each of its versions. The claim's row says both, so every reader agrees, and no other appointment's version has changed.
The test is `a_lost_version_does_not_name_a_booking_that_was_sent_again_and_got_the_same_door`.

**Left.** A log that still runs protocol version 3 gives the first version as release 0.2.0 does, since both releases must agree on it.
