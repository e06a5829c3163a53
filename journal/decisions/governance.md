# Governance among 3,000 firms

## The problem

A resolution was a file that 2,001 firms had to sign in turn, and any other resolution voided it. A firm could not leave without one. Each laptop needed its own invitation, and so the root key,
and then held an equal share of its firm's seats while it slept. None of the answers may cost a block that has no such action.

The numbers here are worked out and not measured, but for the size of a proof, which a test bounds.

## Where proposals live

| option | verdict |
| --- | --- |
| Signatures in ordinary rows, gathered and submitted by anyone | Needs no new rule, but each look reads up to 3,000 rows, and the sequence number still voids the others |
| In the registry's head | Every registry proof would carry them |
| One table of 64, where the best backed stay | Liars with a tenth of the stake give each of 64 more backing (0.15%) than one honest proposer has (0.03%), and so block their own expulsion |
| A column, with room for each broker | chosen |

Approvals are a bit for each broker, 375 bytes with 3,000. A proof of two such proposals is under 2.5 KB. The row carries its last count, so a gateway needs no table of brokers, which is about 700 KB.
A broker can fill about 25 KB. So 300 liars can fill 7 MB and push honest proposals out of the 20 that `status` shows, but not out of `resolution list`, whose pages prove that nothing is left out.

Proposing and approving are ordinary orders of a root key, so they have its protection from replay, its budget and its place in the mempool. Expired rows are dropped by the next proposal, and not by a sweep in each block.
The registry's root covers the new columns only once they have been used, which then costs two short hashes.

The mark that an expulsion leaves in the window used to follow from the block's actions. An approval does not say whether it was the deciding one, and marking every approval would have let one liar abort
every guarded claim. The registry's draft now says whether it removed a broker.

## Leaving

An absent broker stays in the draw when the floor needs it. A broker that leaves could not, so it is refused where the floor would have kept it. Judging each departure alone is not enough, since the total
shrinks with each: honest firms could drift away until liars had a quorum, with no one having agreed. So the stake that has left is added up until the next resolution.

## Invitations

A code with one signed invitation for each laptop needs no new rule, but 100 laptops make it 9 KB, and they race for the same ones. The count is signed instead, and the account notes each use as it did before.
The usual marker for new fields does not fit: an invitation starts with bytes that its signer chooses, so a refused transaction of version 1 could hold the marker. The flag is a spare bit of a boolean.

## Laptops

Enrolling laptops with no voting key was simplest. But a firm whose office burns down would have no seats, the runbook's "invite the new peer, and retire the old" would have left firms with no voter,
and a laptop could be given a vote only by a new card. So a laptop has a voting key and stands by. The list is in the broker's account, since a field of each entry would have changed every genesis, and so every seed of the simulation.

## What was tried against it

- **A forgotten twin.** Two firms propose the same stake, most approve both, and one passes. After a later resolution had taken the stake back, its holder restored it by approving the other.
  A resolution now ends the open proposals that set what it has set.
- **Saving up approvals.** A new root key rewrites each proposal that the old one approved. By arithmetic, 300 liars could have one block rewrite 720,000 rows.
  A block now takes one key that voids over 32, and any number that void fewer. Voiding lazily would have left wrong counts in proofs.
- **A replaced root key** could still resign or withdraw in the block that replaced it, since only approving checked for that.
- **The two floors multiplied.** After a third of the stake had resigned, the draw needed only two-thirds of the rest. Resigned stake now counts as absent for the draw's floor, until the next resolution.
  The price is that each resignation keeps as much absent stake in its seats. To refuse resignations sooner would only have changed the product.
- **No one was told that a facility's owner had gone**, by leaving or by expulsion. That now strands its appointments, as an edit that the owner did not note does: views show it, and the holder's program writes the note.
  Notes by the leaver would have missed expulsions and modified clients. The check costs no read while the broker table is unchanged, unless the owner has no stake.
- **Holders of pallets were still not told.** A run's bookings and a repeat's `current_space` now have `stranded`, and the holder's feeds and webhooks tell of it. The poll reads a run only once its owner has gone.
  A note, as for appointments, would let a new feed stay silent. It was not built: pallets have no revisions to give it a sequence, kiosks and barred holders need the unsaved path anyway, and an owner never returns, so one `webhook-id` names the event.
  Pallets of version 1 have no copies in their holder's folder, so only their run shows it.
- **Held, by reading:** two resolutions in a block, the rollback of a failed one, a closed log, recovery and restore, pages that leave a proposal out, standby voters at a switch and as the last voter,
  an invitation's count, forcing and postponing a switch, and version 1's rules.
