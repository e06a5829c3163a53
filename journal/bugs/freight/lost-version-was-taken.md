# An edit that replaced a lost revision was carried out

**Found by** a separate test of the operator's tools.

**How it showed.** A recovery lost a booking and its edit. The booking was sent again under its key and given another load, and the lost `version` then cancelled it.

**Cause.** A new appointment's sequence starts at 0 in any generation, and a version did not digest the load.

**Fix.** In a log that follows another, an edit whose sequence has not leapt ends with an empty piece. That puts the sealed load into the version.

**Test.** `a_lost_version_does_not_name_another_edit_…`.

**Cost.** One more row for such an edit. Release 9647447a reads the piece as nothing and gives that revision and all later ones another version, so [reading through one release and writing through the other gets 409](two-versions-of-one-revision.md).

**Rejected.** Digesting every load, or the generation, would void versions that 9647447a gave out.

**Left.** A lost request key that is used again for another load, at the same door and time, gives the same first version.
