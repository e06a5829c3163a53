# Voters that had all moved never found each other

**Found by** a test on real peers, and listed among the known issues.

**How it showed.** Two voters were stopped and given new addresses, and each named the other in `contacts`. The log never made another block.

**Cause.** The registry's address for a member displaced the operator's. Only a block can change the registry, and a block needed those voters.

**Fix** (`links/table.rs`). The links of peers and clients keep the operator's contacts beside the address book. Each failed call turns to the other address, and one that works is kept. The key that answers is checked as before.

**Test.** `harborline`: `a_stalled_log_resumes_once_peers_that_have_all_moved_name_each_other`, which was expected to fail. Four real peers of a log that 9647447a had founded were also all moved, and resumed with one of them still on that release.

**Cost.** If a contact is out of date, every other call to that peer while it is down goes to the old address, so its return may be noticed one try later.

**Weighed and dropped.** To let the contact always win. An invitation writes contacts once, and they would hide every later move.
