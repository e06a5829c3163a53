# A revoked laptop joined again by its firm's open invitation

**How it showed.** A firm rolled out laptops with one code, and revoked one of them. The same code then enrolled a new laptop of that name in 5.5 s, and the office handed it the sealing key that `revoke` had just made.
Invitations could be neither listed nor cancelled. The only cure was a new root key, after which the old backups open only with the old one.

**Cause.** An invitation was a paper that the root key signed offline. The registry first saw it when it was used, and remembered only its uses.

## Protocol version 4

`invite` lists each invitation in the broker's account. Once a broker has listed or cancelled any, only those on its list work. `revoke` gives one order, which revokes the peer and empties the list.

| option | why not |
| --- | --- |
| A counter that each code carries, and that `revoke` raises | Nothing could be listed, or cancelled singly |
| The switch to version 4 voids every unlisted code | The rule is simpler, but an upgrade would end a roll-out that is under way, at a moment that the firm does not choose |
| Every `Revoke` order cancels | `grant` enrols the root key and revokes it again, and `retire` is no answer to a theft |
| Two orders, revoke and then cancel | A thief who watches for the revocation joins between them |
| Two orders, cancel and then revoke | A revocation that the log refuses would have cancelled the code of the very successor that the refusal asks for |

**Cost.** `invite` now waits for a block, so it fails in a stall, as the join would have. A broker's orders are numbered, so it lists one invitation a block. An open invitation adds about 50 bytes to its broker's account.

## Protocol version 3

Its rules are frozen, and they admit the code. We looked for a way to void it all the same:

- *Use it up.* A join must be signed by the code's own key, which the root key does not have.
- *Derive a second root key from the same file.* That voids every code, but release 0.2.0 could no longer use the file, and backups and approvals rest on the root key.

So the thief can join, and what is withheld is the sealing key. Before the new key is announced, the root key writes the number that the next peer would have got. Siblings and `grant` pass over every peer from that number on, until `grant NAME` names it.
The doubt ends with the number at which the broker began its list, so no one has to rewrite the row after the switch. The number is taken before the revocation, and is kept in the note that lets a `revoke` which was cut short run again.

An attempt to break this found two faults. The doubt outlived a new root key, which voids every code, so the row now has ranges and `rekey` ends the last. And a broker's first listing ended its older codes without a word, so the commands now say so.
A third came from an existing test: `enrol --replacing` read the row after its order, which may have replaced the row's last keeper.

**What is left.** A sibling that runs 0.2.0 ignores the row. `revoke` deletes the file `inviting` in its own folder, which stops that one, and says that it cannot reach the others.
Under any version, a peer that the thief enrolled *before* the revocation looks like any other laptop of the roll-out. [A later fix](revoked-keys-came-back.md) holds the new sealing key back from it.

**Tests.** `invitations` on real peers, and `once_a_broker_has_a_list_only_the_invitations_on_it_work` and `a_theft_cancels_every_invitation_unless_the_revocation_is_refused` in the ledger.
