# A block that did not come in time was said to be held by no peer

**Who found it.** A reading of the client.

**How it showed.** A history or a receipt said "no peer holds what was asked for", which reads as a loss, when the block's holders were only slow or down.

**The cause.** Each search for a block ended in `Error::NotHeld`, however it had failed: among the seats, in the archive, and among the survivors of a recovery. One archivist's "not held" also ended the search for a manifest so.

**The fix.** Each search notes who has yet to say what it holds (`light/unheard.rs`). If anyone has, the error is `Unfetched`: the block "could not be fetched". For a block from before a recovery, only the vault's archivists and elders count, and not those that have been revoked.
Other queries still end on some peers' "not held" while others are silent, so that error now says "of those that answered".

A receipt still does without an earlier log's block that cannot be had, and a watch still gives its notice. Both say "unknown", and one dead peer would otherwise stop them.

**Tests.** `client/tests/federation/unfetched.rs`, and with real peers `a_block_from_before_a_recovery_is_not_called_lost_while_a_member_is_down`. Those that want the new error failed first.

**The cost.** A Rust program that matches `NotHeld` has one more variant to match. A block that is truly lost is called unfetched while any of its seats or archivists is silent. No message is added.

**Wrong guess.** That only the archive's timeout did this. There were four such places. And that a call's last search speaks for it: the deadline cuts that one short, so a block that every peer had denied was called unfetched. The search before it now stands.
