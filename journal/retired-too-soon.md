# A revoked peer was switched off while it was still needed

**How it showed.** Neither `revoke` nor `stop` said a word of the archive, and the revoked peer's health check failed, which invites switching it off.

**The cause.** Only the runbook knew that a revoked peer hands on its pieces, and nothing knew that no one copies rows from it.

**The fix.** `revoke` says how many places the peer holds. It refuses if the peer has its broker's only copy of imported rows that the archive cannot rebuild yet. `stop` refuses for a revoked peer while a vault lists it
and has 170 whole places or fewer without it. `--force` goes ahead with either.

**The cost.** `stop` asks the federation whether a running peer is still enrolled, for two seconds at most. A signal, and so systemd, stops the peer as before.

**Tests.** `harborline`: `whoever_revokes_or_stops_a_peer_is_told_that_the_archive_still_needs_it` and `revoking_a_brokers_only_copy_of_imported_rows_takes_a_flag`.

**Tried against it.** Both tests fail with the program from before the fix, which revokes without a word. A revoked peer that was [enrolled again](enrolled-again.md) freed what it had yet to hand on.
