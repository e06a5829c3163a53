# Two gateways posted one unsaved change with different heights

**Found by** the outside check's part freight-upgrade, on seed 7846.

**Cause.** A feed gives an `unsaved` change the height that it has got to when a poll finds the plan. The webhook put that height, and its date, into the body, while the id named the plan's height.
Version 1's edits made no revisions, so after an upgrade every gateway finds such changes, each in its own time.

**Fix.** A post has the height and the date of the block that made the change: the later of the plan's and the revision's. Both follow from the id.

**Test.** `webhooks_that_find_an_unsaved_stranding_at_different_heights_post_one_body`, which needs no fault.

**Cost.** Such a post may have a lower height than the one before it. Each appointment's posts stay in order.

**A wrong guess.** That the feed's own `height` should change too. A feed is sorted by it, and the console drops a change that is no later than its list.
To keep both the order and the plan's height, a feed would have to wait for every facility's plan at each step.

**Left.** Nothing. A stranding by an owner that has left had the same fault, and [was fixed later](when-an-owner-left.md).
