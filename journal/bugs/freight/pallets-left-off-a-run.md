# An owner's run left confirmed pallets off, with no word

**Found by** a separate check of a record against every promise, on real peers.

**How it showed.** An owner's modified client saved a full run with one pallet fewer and `"sold": []`. A booking of the last four left the run's `bookings`. No feed or webhook told, and its repeat said only "Booked".

**Cause.** The [fix for claims beyond a run](claim-beyond-a-run.md) let the owner say which lanes are sold, and views hid every claim outside those. Feeds never read a run's plan, and a repeat looked only at its own claim.
So three more saves reached no feed and no repeat: a smaller run with no `sold`, a smaller one in version 1's form, and one that cannot be parsed or names another trailer.

**Fix.** One function, `pallets::lots`, says what each booking has and whether the run carries it. The run, a repeat, a load's first booking and the feed's poll all go by it. A claim outside the run is shown to its holder as `stranded`.
A feed reads the plans of its runs every 8 s, and reads a run's page only after a save that is later than one of its claims. The post's id names that save.

**Rejected.** To show every reader a claim that lay within the run when it was made. That needs the former plan's block, which may be lost and which a restore never has, so the booking would vanish again just then.
A holder needs no such proof: whoever made its claim, the run does not carry it.

**Tests.** `untold::runs` in the client's federation tests, and `pallets_that_a_run_leaves_off_are_posted_under_one_id_through_recoveries` on real peers.

**Cost.** One more read every 8 s for each shard in which a followed broker has runs. Only the holder sees such a booking. No feed tells that a later save has room again, since pallets have no revisions.

**The other fields of a plan**, by reading. A facility's `recuts` count only in version 1's frozen plan, `former_doors` only spell, and `rules_since` only decides `breaks`. `earlier_clocks` can add a stranding, and the log's former plans keep it from hiding one. `zone_rules` [had a hole](hidden-changes-of-zone.md).
