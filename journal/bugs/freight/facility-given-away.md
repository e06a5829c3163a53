# A token that books could give its broker's facility away

**How it showed.** A `book` token deleted a facility's plan and its line in the list, as plain keys. A rival could then take the name for good, and read the loads that were booked there after the token's revocation.

**The cause.** Those keys say who owns the facility, and a gateway let any token that writes write them.

**The fix.** Below the scope `admin`, a gateway refuses a plain write to a plan, a facility's line, a run or a [deed](#a-deed). Freight's own routes still edit them, and never give one up.

**The test.** `a_token_that_books_cannot_hand_its_brokers_facility_or_run_to_a_rival`.

**The cost.** None. An `admin` token or a stolen peer can still delete them, as the broker itself must be able to.

## So could a stolen peer

**How it showed.** After `revoke` and `rekey`, the rival still owned the facility, and read the loads that were booked there.

**The cause.** The owner was whoever held the plan's key now, though the documents say that it is whoever first made it.

**The fix.** The owner of a plan or a run is the writer of its key's first value, or of the first since the steward last deleted it. Another broker gets 403 for that name, and the owner can make it again.
If a rival takes the key by a plain write, every booking and move there is refused. A [deed](#a-deed) spares the look into old blocks.

**Wrong guesses.** To seal to the first owner and book anyway would book under the rival's plan. To count a deletion as meant unless its key is revoked would miss a stolen token, and undo a handover when a laptop is retired.

**Tests.** `a_stolen_peer_cannot_hand_its_brokers_facility_to_a_rival_for_good`, `no_load_is_sealed_to_a_rival_that_has_taken_a_deleted_name_by_a_plain_write`, `a_facility_that_is_renamed_after_a_restore_is_still_its_owners`.

**The cost.** A process asks for a key's history and its deed at its first booking there, beside a read that it makes anyway, and before it makes a facility or a run.
Without a steward, a name can no longer pass to another broker, even on purpose.

**What is left.** The seats hold no history, so they let a rival take the free key and keep it, and an export does not prove who had it first.
`a_broker_gets_back_a_facility_whose_name_a_rival_has_taken_by_a_plain_write` was expected to fail. That test has since been removed.

## A deed

**How it showed.** That fix at first asked the block of a key's first write who had made it. Once that block was gone, a renamed facility or a run that was saved twice could never be booked again.
Nor could one that was saved 10,000 times, which is all that a history keeps.

**The cause.** Every row that showed the owner was one that the owner writes again.

**The fix.** The transaction that makes a plan or a run also writes its *deed*, under the same key with `/deed` after it. Nothing writes that again, so its row and its history of one height prove who was first.
A name whose deed a rival once wrote is that rival's, and a deed that is later than its plan counts for nothing.
An export from before there were deeds has none, or a rival's. So an import gives a new deed to the holder of each plan or run that lacks its own.

**Wrong guesses.** To use the facility's line in the list, which a rename writes again, and which a run lacks. To write a missing deed at the next edit, which no one could tell from a rival's.

**Tests.** `a_facility_that_was_renamed_can_be_booked_though_the_old_blocks_are_gone`, `a_facility_that_was_exported_with_no_deed_is_restored_with_one`. None makes 10,000 saves.
Against it: `a_stolen_peer_cannot_hand_over_a_facility_by_deleting_its_deed_too`, `no_load_is_sealed_to_a_rival_that_has_taken_a_deleted_deed_too`, `no_load_is_sealed_to_a_rival_by_a_deed_that_it_wrote_before_a_restore`,
`no_load_is_sealed_to_a_rival_by_a_deed_that_is_later_than_the_plan`, `no_facility_is_made_under_a_name_whose_deed_a_rival_once_wrote`.

**The cost.** One more row for each facility and run. Making either reads that row and its history, beside the history that it read already. So does a process's first booking there, in the same round trip, and later ones are as they were.
A steward must delete the deed too. An import that has plans or runs with no deed has other roots than an earlier version gave it.

**What is left.** A thief can delete the deed too, and a rival can write to either key before the facility is made. The blocks of those writes then say who was first.
If they are gone as well, the rows that remain look the same whoever was, so to book would be a guess: `a_facility_whose_deed_was_deleted_can_be_booked_though_the_old_blocks_are_gone` was expected to fail. That test has since been removed.

## What was tried against it

**What held.** Forty renames and resizes, and then a recovery: `a_renamed_facility_and_a_resized_run_can_be_booked_after_a_recovery`.

**A restore lost a deed.** An import left out every deed in its file, so a rival could make a facility whose plan had been deleted before the export. Now a deed stands unless another broker holds its plan, and a first booking reads it even for a plan that was written once:
`a_facility_that_was_deleted_before_a_restore_is_still_its_makers`, `an_import_keeps_its_deeds_in_any_order_unless_another_broker_holds_the_plan`. The second also finds the same roots for a file and for its export.
Where the two holders differ, the plan's still wins. A thief can delete either row or both, so to prefer the deed's would stop no one.

**Stewards.** `found` gives freight's namespaces none, and a hidden flag of `dev` now does, for tests. A rival whose plan the steward had cleared away was sealed loads if it wrote the plan again, since a deed that named another was only one of two chances.
A name that was saved over 32 times could not be freed. By reading, a former owner could take a name back, since the search ended at its first write, and a process remembered it.
Now a deed that is no later than its plan decides, clearing away a squatter frees nothing, and where there is a steward a process checks each new plan, with up to 32 blocks:
`a_steward_that_evicts_a_rival_takes_nothing_from_the_maker`, `a_maker_whose_name_a_steward_has_freed_cannot_take_it_back_from_the_next`.

**A late deed.** A rival's deed that was later than a plain write of the plan kept the maker from making it again: `a_deed_that_is_later_than_the_plan_takes_nothing_from_its_maker`.

**Races and names.** These held: `of_brokers_that_race_to_make_a_run_one_gets_it_with_its_deed`, which has a trailer named `deed`. No name has a slash and every position is a number, so nothing else has a deed's key.

**One deletion too many.** A rival deleted a free plan's key, or its deed's, in exactly 32 blocks. The facility could then be made, and never booked, since the search for its owner ended one block short of the write that made it.
A name is now free only if the search would reach that write too, so the maker is told at once to choose another, as it was after 33: `no_facility_is_made_that_a_rivals_earlier_deletions_would_keep_from_being_booked`. It costs nothing, since a rival can take any free name.

## A steward could not free its own name

**How it showed.** A steward deleted every key of a facility that it had made itself, and another broker still got 403 for the name.

**The cause.** A steward's deletion of its own name was taken for a thief's.

**The fix.** A steward's deletion of a deed frees the name, whoever made it, as the documents say. The test is `a_steward_frees_a_name_that_it_made_itself`.

**The cost.** The thief of a steward's peer can give away the steward's own names, as it already could every other broker's.

## What a steward cannot free

`found` always declares freight's namespaces with no steward, and no resolution can declare them again. So only a test federation meets these.

- A name whose deed was written over 32 times, since the search ends before the deletion: `a_steward_frees_a_name_whose_deed_was_written_over_32_times` was expected to fail. That test has since been removed. The name stays its maker's, and freight makes it for no one else.
  To refuse everyone instead would let a rival that holds a deleted deed's key end the name for good.
- By reading, a freed name needs its deed's old blocks, as any deleted deed does. Without them it is refused.

## What a long history forgets

A history keeps its last 10,000 heights. A plan that was made by a plain write has no deed, so a rival can write one, which counts for nothing while the plan's history shows that it came later.
After 10,000 more writes of the plan it seems to have come first. The maker's bookings are then refused, and if the plan is deleted the rival can take it and be sealed loads. The rival can make those writes itself, once the key is free.
By reading, a rival can likewise outwrite the history of an imported deed that has no plan, once a thief has deleted that deed.

**Why it is open.** The rows and histories that remain are just those of a plan that freight made and that was saved as often. To refuse would stop every such facility, which is what deeds were added to prevent.
A cure needs each row to keep the height of its first write. A keeper cannot simply remember it, since a leaf commits to its heights by a chain, and the first is proved only with all the rest.
So every leaf and root would change, and the formats with them. A plan that freight makes, or that an import brings, has its own deed.

**The test.** `no_load_is_sealed_to_a_rival_with_a_late_deed_however_often_it_writes_the_plan` was expected to fail. That test passes now. A booking is refused before the rival's 10,100 writes, and is made after them.
