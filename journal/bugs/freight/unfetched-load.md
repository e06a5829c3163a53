# A load that could not be fetched passed for none

Found by a design review. Once a stolen key had written over an appointment's record, the load had to come from an old block. If that block did not come, a search left the appointment out and called itself complete, and an edit dropped its details.

Two places turned every error of that fetch into an absence. `Freight::first_record` now gives none only where the log proves that the first value is lost, as after an import. For a broker's own appointments, any other trouble fails the request.
An owner still shows a visitor's load as unreadable after 5 s, since a rival could otherwise stop the owner's lists by writing over its own record.

Test: `a_load_whose_block_cannot_be_fetched_is_not_taken_for_none`.

Cost: after such a theft, the broker's lists, feeds and writes that touch the appointment fail for as long as the block cannot be fetched.
