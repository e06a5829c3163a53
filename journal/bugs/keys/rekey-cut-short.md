# A `rekey` that was cut short could not be run again

**How it showed.** The outside check killed `rekey` just after the log had taken the new root key. Loads were still sealed to the stolen key. The same command then said "no broker's root key here",
which reads as if the work were done. The case is `outside/keys/cases/rekey_cut_short.py`.

**The cause.** `rekey` has three steps: it grants the keyring to the new root, replaces the root key, and announces the new sealing key. Only an error of the last step told how to finish, with the new file as `--root` too.
A command that is killed says nothing.

**The fix.** If the signer's key is no broker's and the new file's is, `rekey` signs with the new file and does every step again. It first checks that the broker's keyring has the signer's sealing key, which shows that
the signer was this broker's root. Without that check, the two files given the wrong way round would be told that the keys were replaced.

**The test.** `a_rekey_that_was_cut_short_after_its_order_is_finished_by_the_same_command`.

**The cost.** None to a booking. With a mistaken `--root`, the root key is enrolled for a moment before the command refuses. Nothing but the command's own ending tells an operator that a `rekey` is unfinished.

**Tried against it.** A real `rekey` was killed at 20 moments, 0.13 s apart, from before its first step to after its last. Each time the same command then finished, a new key was announced, and no root key stayed enrolled.
`enrol`, `revoke` and `join` were killed likewise, and only [`enrol --replacing`](../recovery/join-cut-short.md) could not finish. A `revoke` that was saved says, when run again, that there is no such peer. `invite` saves nothing.
