# A restore dropped confirmed bookings

**Problem.** Export, book, restore: the new federation lacked the booking, a rival took the slot, and every command exited with 0.
Nothing ended the old log, so no export could be its last.

**Options.**

| | why not |
| --- | --- |
| Have `found` ask the old log whether it has moved | It can move a moment later, and founding needs no network |
| Stop the log at a closing block | A fresh read needs a new block, and so does an export. Histories and receipts would go dark too |
| Take only the closing block's export | Keepers hold a tree for 64 blocks, and a large export takes longer |

**Chosen.** A resolution sets `closed_at` in the registry's head, which every export already proves. Blocks go on, and none writes, so any later export is whole.
A dead log cannot pass a resolution, so any other export is taken with `--accept-loss unclosed`. There is no reopening, since that would make old exports lie.

**The refusal comes last.** Denying a transaction before judging it is simpler, but then a request that read its key's record just before another call
wrote it would be told "not saved", wrongly. So seats deny only what would have committed. That proves that the record is absent for good, and the client can give
a definite answer without storing one.

**Brokers keep their numbers.** Claims have numbers in their keys and values, and so have bars. Rewriting them would need code for each kind of row, now and later.
Instead the new registry lists the old brokers first, and those that are gone as removed. The price is that `dev --import` takes only exports whose brokers are b0, b1 and so on, in order.

**Deeds.** Version 1 decided a name's owner by history, which an import drops, and its import gave the name to whoever held the plan. An export does have each key's first height,
so a deed that is no later than the plan now stands. The deeds in an export of version 2 keep their writers and their order.

**Lines of JSON.** The program writes none that an import takes, and requiring an end mark would refuse every existing file. An optional end mark is lost with the end of the file.
So a file may state its number of rows, best on its first line.

**Release 7089d78** gave its exports the same version byte as 882db9df, though rosters and brokers differ. `proofs::legacy` has those layouts, and an export is taken for that release's
only if its registry then hashes to its header's. Skipping the check would have been less code, but any founder could then have forged the rows.

**What is left.** Two federations can be founded from one export. A recovery that accepts the loss of the closing block opens the log again.

## What was tried against it

- **A restore gave a rival's late deed the loads.** Version 2 does not go by rows alone: it books nothing where a frozen deed is later than another broker's plan, and an import put both at
  one position. Giving the deed back to the plan's holder, as for version 1, would orphan the releases in the rival's folder. So a frozen row's old height becomes its index.
- **Left:** a rival that wrote both plan and deed anew, after a thief had deleted them, is known only by the deed's first writer. An export has that write's height and not its writer, and refusing every
  rewritten deed would shut honest owners out. [A narrower refusal](../../decisions/freight-on-claims.md#what-was-tried-against-it) now covers it.
- **A recovery that accepted `unproved` still took bare read heights,** though a liar may have hidden blocks. Having the flag clear `keeps_heights` was tried and undone. Nearly every small federation's recovery needs that flag, so programs that send bare heights would break though nothing was lost, and drafts differed if only one drafter needed the flag. A survivor that hides blocks is outside the fault model, and docs/threats.md lists that limit.
- Held: keyed appointments that raced the close, each sent by two callers, were restored exactly if they were confirmed. Claims, moves, a cancellation, a bar and an expulsion outlasted two restores.
- `dev --import` loses no documented use: 882db9df also refused rows of brokers with other names than b0, b1 and so on.

## A check of exports that was undone

Flipping bits in an export showed that no hash covers the shard that a run names, so the reader was made to refuse a run that names another. Seed 10033 of the simulation then could not read an
export that it had just written: a keeper had sent a true run of shard 1 under the number 17. Release 882db9df writes such exports too, and they must go on opening. The reader places rows by
their keys and never uses that number, so the check was removed. The test now requires that a changed file is refused or founds the very same genesis.
