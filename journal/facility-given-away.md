# A token that books could give its broker's facility away

**How it showed.** A `book` token deleted a facility's plan and its line in the list, as plain keys. A rival could then take the name for good, and read the loads that were booked there after the token's revocation.

**The cause.** Those keys say who owns the facility, and a gateway let any token that writes write them.

**The fix.** Below the scope `admin`, a gateway refuses a plain write to a plan, a facility's line or a run. Freight's own routes still edit them, and never give one up.

**The test.** `a_token_that_books_cannot_hand_its_brokers_facility_or_run_to_a_rival`.

**The cost.** None. An `admin` token or a stolen peer can still delete them, as the broker itself must be able to.

## So could a stolen peer

**How it showed.** After `revoke` and `rekey`, the rival still owned the facility, and read the loads that were booked there.

**The cause.** The owner was whoever held the plan's key now, though the documents say that it is whoever first made it.

**The fix.** The owner of a plan or a run is the writer of its key's first value, or of the first since the steward last deleted it. Another broker gets 403 for that name, and the owner can make it again.
If a rival takes the key by a plain write, every booking and move there is refused. A key that was written once needs only its history. So does a plan whose line in the list was, and an edit now leaves that line alone unless it changes.

**Wrong guesses.** To seal to the first owner and book anyway would book under the rival's plan. To count a deletion as meant unless its key is revoked would miss a stolen token, and undo a handover when a laptop is retired.

**Tests.** `a_stolen_peer_cannot_hand_its_brokers_facility_to_a_rival_for_good`, `no_load_is_sealed_to_a_rival_that_has_taken_a_deleted_name_by_a_plain_write`, `a_facility_that_is_renamed_after_a_restore_is_still_its_owners`.

**The cost.** A process asks for a key's history at its first booking there, beside a read that it makes anyway, and before it makes a facility or a run. For an edited plan that first booking takes two more round trips.
For a renamed facility or a resized run it fetches one old block, and fails while that cannot be had. Without a steward, a name can no longer pass to another broker, even on purpose.

**What is left.** The seats hold no history, so they let a rival take the free key and keep it, and an export does not say who had it first.
`a_broker_gets_back_a_facility_whose_name_a_rival_has_taken_by_a_plain_write` is expected to fail.

## What was tried against it

**A plan that is saved again and again.** A history keeps 10,000 heights, so a program that saves its plan each minute loses the first in a week. If the facility had ever been renamed, nothing could be booked there again.
Now the first writer of its line in the list counts, as that is written only by a rename. So a name whose line a rival once wrote is that rival's: `no_facility_is_made_under_a_name_whose_line_a_rival_once_wrote`.
No test makes the 10,000 blocks. Making a facility asks for a second history.

**A first block that is gone.** This is open. A renamed facility, or a run that was saved twice, is then refused for good, and so is a run that was saved 10,000 times:
`a_facility_that_was_renamed_can_be_booked_though_the_old_blocks_are_gone` is expected to fail. To book without the block would be a guess. The cure is a row that is written once beside each plan and run, and never again.

**What held.** Forty renames and resizes, and then a recovery: `a_renamed_facility_and_a_resized_run_can_be_booked_after_a_recovery`.

**Stewards.** `found` and `dev` give freight's namespaces none, so no test runs that rule. By reading, it does not free a name that was saved over 32 times, or one that the steward made itself,
and the first maker can take a name back from a later one whose keys are deleted.
