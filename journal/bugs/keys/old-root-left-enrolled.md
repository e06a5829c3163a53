# A `grant` beside a `rekey` left the old root key enrolled

**Who found it.** A separate test of the operator's tools.

**How it showed.** `rekey` exited with 0, and the replaced root key was still a peer that may write. `grant` said to run it again, which removed nothing.

**The cause.** `grant` enrols the root key for a moment, and revokes it by that same key. Once `rekey` had replaced the root, the old key could give no order, and no command looked for it.

**The fix.** After its order, and before it grants the new sealing key, `rekey` revokes the old root key if that is enrolled. The old key cannot enrol itself again by then.
The test is `a_rekey_revokes_an_old_root_key_that_another_command_has_enrolled`.

**The cost.** One more read of the registry in each `rekey`.

**A wrong guess.** To revoke any peer that is named `grant`. A firm may have given a laptop that name.
