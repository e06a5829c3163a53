# An owner's move: the design

Nothing here is built or tested.

**The problem.** A facility's owner must be able to give a visitor another door or time, under the same id and the same holder. Today seats write a claim only for the broker that signed it, so the owner can only evict.

**What must hold.** The move replaces one standing appointment and makes no other. The holder is always told, finds it by its id on any day, may cancel it, and keeps the first time in its history. An owner's modified client can lie, and seats hold no rows, so they cannot check that the replaced claim exists.

| option | why or why not |
| --- | --- |
| the owner books the new time in its own name, and notes the old claim | no new rule. But the holder could not release that claim, the limit and reports would count the wrong broker, and no receipt would name the holder |
| the owner offers a time, and the holder's gateway moves | no new rule. But it needs that gateway to be up while the truck waits |
| seats write a claim in the holder's name | an owner could book anything for a rival, and use up that rival's count of rows |
| seats write an owner's row that names the claim which it replaces, and readers decide whether it counts | chosen |

## The rule of protocol version 4

`Claims` gains `moves`: a take, a holder, and the pages and targets of the live claims that it replaces. Only the resource's owner may sign one, and not at a trailer.
Seats grant the take as any other, treat each target as a guarded amendment, and write, in this order:

1. in each new page, `Fact::MovedIn { tag, area, from: (Page, Target) }`, among **the owner's rows about that holder**;
2. in each old page, `Fact::Amendment { by: Owner, target, edit: Edit::MovedOut { to: [Page; 2] } }`, which ends the claim as a release does.

Both are copied to the holder's folder under that owner, which the holder's feed already watches. They use the owner's count of rows, so an owner cannot stop a holder from booking or cancelling.

**A page replays by itself,** as now. `MovedIn` is a claim at its own position, which stands or is queued as any other. So whether a door is free never depends on another page.

**An appointment is found by following links forward** from its record: from the record's pages, through each `MovedOut` that ended a live claim of that id, to the `MovedIn` of the same transaction. A `MovedIn` that no such link reaches is no one's appointment.
It still blocks its door, which an owner can do anyway, and views show it as the owner's own time. That is why a lying owner cannot make a second appointment. If one transaction has several `MovedIn` takes for one id, only the first counts.
A holder's list by day scans its own copies, which lack such a row, so it must also scan `Copies::by_owner` for the owners of its claims. That is one more range for each owner.

## Where it goes

| place | change |
| --- | --- |
| `proofs/claims`, `protocol/ledger/claims` | the field, the two facts, their weight, and `Rule::OwnersMoves`. `Sheet::room_for` keeps a row of the holder's in reserve for each `MovedIn` |
| `freight/fetch/stories.rs` | after a replay, add the pages that `MovedOut` rows name, and replay again. At most `MovedTo::PAGES_MAX` pages |
| `freight/replay/story.rs` | a step with both rows is `Moved`, by the owner. It does not set `is_cut`. `changed` becomes its time, since the owner has accepted its own plan |
| `freight/rules/ruling.rs` | `Attempt::move_visit`, from `subject`, `candidates_for`, `free_space` and `take_door`. It skips the notice, the limit and approval, and keeps a hold's lapse |
| `freight/state/loads.rs` | the index also reads the owner's rows at that facility, or a form would miss an appointment that was moved to a later day |
| `freight/receipt.rs` | a receipt of a moved-in claim has the chain of pages back to a claim that the holder signed |

**The hard cases** to test first: an owner's move that races the holder's move or cancellation (one conflicts, by the guarded target); a move onto part of its own time, which must not fall behind a queued claim, so it takes only what it lacks, as a holder's move does;
a bulk eviction of the old page after the move, which must not hide the link; and a restore between two moves.

## The neighbouring features need no rule

| feature | rule |
| --- | --- |
| a holder extends a running visit | `move_to` with the same start, which takes only the added time. The checks on a past start and on a mark then apply to that added time alone |
| an owner extends a visit | an owner's move that keeps the claim: a `MovedIn` whose link is a `MovedOut` that releases nothing |
| a no-show or a completed visit frees its rest | `rule` adds a partial release. `Story::new` must not count a release in the same transaction as such a mark as a cut |
| sync by reference | a new method beside `book`, which reads the stop's row by `Attempt::row`, and then calls `book`, `move_to` or `edit_load` |
