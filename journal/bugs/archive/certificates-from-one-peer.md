# An epoch was never archived unless one peer had all of its certificates

**Found by** reading the design of [deferred certificates](../../decisions/fixed-cost-by-role.md).

**How it showed.** In a test, an archivist had false votes for four blocks, and each of four members had the true ones for one. It asked for the whole manifest for ever. Such an epoch is never pruned.

**Cause.** A peer gives a manifest only if it has checked every vote in it, and in a large pool only batchers do.

**Fix** (`protocol/archive/certificates.rs`). After eight misses an archivist checks its own copies, and asks members for the headers whose votes are false. A member checks its copy before it answers, as it always has.
Each true one is stored, and the manifest is then made from the archivist's own disk. No message is new.

**Test.** `protocol`: `an_epoch_is_archived_though_no_one_peer_has_all_of_its_certificates`. It was not tried with real processes.

**Cost.** Up to 32 small questions every few seconds, and only while a new epoch's manifest cannot be had. If no surviving peer has a block's true votes, its epoch still stays with its seats.

**Weighed and dropped.** To have peers send manifests with unchecked votes. Clients take whoever shows false votes for a liar.
