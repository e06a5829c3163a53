# Two gateways gave one stranding two heights, or two ids

**How it showed.** An owner left the federation. Each feed gave the strandings there the height at which its own poll had found that. A webhook that first heard of them after a recovery also named the new federation in their ids, so a receiver acted twice.

**The wrong guess.** Two earlier fixes said that the state does not say when an owner left, and the plan was to add the generation and the height to the account in protocol version 4.
But the account has always had it. `amended` is the block that last changed a broker's card, a removal changes the card, and no order or rule can change the card of a removed broker. Heights go on through recoveries, and the genesis names the federation of each.

**Fix.** `Registry::removed_at` reads that height, and the client keeps it beside the fact. Posts take their height, their date and their id's federation from it. So it needs no new protocol version, and holds for owners that left under any.
An appointment that a plan had stranded already keeps the plan's height, since its id does not change when the owner leaves.

A restore starts heights again, and an owner that had gone has the height 0 there, as imported rows do. All gateways of the restored federation agree on that. Their ids are new, as are those of every `unsaved` change after a restore.

Webhooks no longer store the federation in which they first heard of a leaving. They still use what release 0.2.0 stored, since the receiver has seen those ids.

**Cost.** One kind of post changes its id once: an `unsaved` stranding that 0.2.0 posted after a recovery, of an owner that had left before that recovery.

**Tests.** `feeds_that_find_at_different_times_that_an_owner_has_left_give_that_one_height` was expected to fail, and passes. `pallets_whose_owner_has_left_are_posted_under_one_id_through_recoveries` now adds a webhook after each recovery.
