# A recovery gave a post of stranded pallets a new id

**Found by** a separate test of the operator's tools.

**How it showed.** An owner left, and `space.stranded` was posted. After a recovery that lost nothing it was posted again under another `webhook-id`, so a receiver acted twice.

**Cause.** Every new feed tells of those pallets again, and the id named the present federation. Other ids name the federation of the block that made the change, but the state does not say when an owner left.

**Fix.** Before a webhook first posts an owner's leaving, it stores the federation that the id names, and it names that one from then on. A first post therefore has the id that release 9647447a gives it.

**Rejected.**

| the id names | why not |
| --- | --- |
| the booking's federation, or none | An upgrade would rename what 9647447a had posted in a recovered log. And if a recovery lost a leaving, the receiver would drop the post of the next |
| the federation of the leaving, by the genesis | That has the brokers of only the last federation, so a second recovery would rename the post |

**Test.** `pallets_whose_owner_has_left_are_posted_under_one_id_through_recoveries`.

**Cost.** One more write of the webhooks' file, and about 30 bytes in it, for each such owner. Release 9647447a ignores the field.

**Left.** A webhook that first heard of a leaving after a recovery gave another id than one that heard before. [The height of the leaving](when-an-owner-left.md) has since replaced this fix.
