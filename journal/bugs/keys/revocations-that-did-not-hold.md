# Revocations and changes of keys that did not hold

**Found by** separate tests of membership and of the operator's tools, and by a design review, all of release 9647447a. The tests are in `revocations`, among the program's.

## A former writer got every later sealing key as a kiosk

A laptop was revoked, and came back read-only. After the next change of sealing key it opened every load. A change of key took any old grant to a kiosk's key for the operator's wish, and a grant outlives its enrolment.
`grant NAME` now writes a mark under the peer's number, which is never used again, and only that mark counts. A replaced kiosk keeps its number, and so now keeps its grant.

**The cost.** A kiosk that an earlier release granted has no mark, and needs `grant NAME` once more. Dating the grant against the enrolment was turned down: the registry does not keep that height, and the bug itself wrote fresh grants.

## A revoked token's batches booked 20,000 more doors

A write was let finish, since its transaction might have been sent. Most of a batch's have not been. The gateway now drops a batch or an `evict-all` when its token is revoked, and answers 504, since part of it may be saved.

## A revocation that failed looked done until a restart

The token was cancelled inside a change that then could not be written. It got 401, the command said "nothing changed", and a restart revived it.
Now the revocation is noted first, and the files follow. It succeeds if the note, the tokens' file or the log has it. If none has, the error says that a restart may bring the token back.

## An old backup revived a token

A peer that cannot log revocations drops its tokens if its stamp does not match, and trusted a missing stamp, as in a backup of a folder of 882db9df. `backup restore` now always leaves a stamp that cannot match.
A peer of a closed log cannot log revocations either, and now does as a kiosk does.

## `rekey` took a key that had been used

To the present key, it said "replaced" and voided no invitation. To another firm's former key, it gave that firm the sealing keys. It now refuses the present key, and any key to which another firm has a grant,
as it has to each of its later root keys. That costs a read for each broker.

A firm's own former key was let through, so that it could undo a `rekey`. A second test of the operator's tools showed that this revives a leaked invitation, since seats check only that its signer is the root now.
The log has no record of invitations, so no tool can tell whether one is still good. `rekey` now refuses such a key without `--force`. `rekey_takes_neither_the_present_root_key_nor_a_former_one` shows that.

## Smaller ones

- A sign-in code's 15 minutes were on a clock that stops while a laptop sleeps. They are now on one that does not. This was found by reading, and no test can put its machine to sleep.
- `doctor` called only the founders, and so failed a sound peer once their first machines had retired. It now calls the present pool too.

## A forced revocation hit an earlier peer of the same name

`revoke --force NAME` looked the name up in whatever registry a member showed. So it could revoke an earlier peer of that name, and then exit with 6 and name the other.
Having it first wait to see the log move ended that. But after a stall its order was then not settled in two minutes, and `a_revocation_that_is_saved_late_is_never_said_not_to_be` failed.
The guess is that the probe, which is an order too, was in its way. A stolen laptop must always be revocable, so the wait was taken out. `id:NUMBER` is always exact.

That attempt also kept the bug, since it sent the order once the wait ran out. Now `revoke` and `retire` look a name up only after the log has been seen to move. Otherwise they refuse, and say which number the name last had.
`id:NUMBER` sends no probe, so an order can still be given in a stall. The cost is one more block before a forced revocation by name, and a second command in a stall.
The test of the late revocation now names its peer by number. `a_forced_revocation_in_a_stall_asks_for_the_peers_number` is new, and the test on an old registry again requires that nothing changes.
