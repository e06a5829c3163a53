# What a modified client can still hide, and twins under generated keys

Found by a separate check of a record against every promise, on real peers, but for the last, which a separate test of the operator's tools found. Causes are by reading. None is fixed.

| how it showed | cause |
| --- | --- |
| An owner saved a run with one pallet fewer and `"sold": []`. A confirmed booking left the run, and no feed told | `lanes_of_run` believes `sold`, and feeds never read a run's plan |
| A hidden change of zone shifted the bookings of its own block by six hours, with no stranding | `former_plans.rs` compares heights, and not positions |
| A change of zone that kept the old `zone_rules` reached look-ups, and no webhook | `strands_by_own_rules` leaves out a conflict of rules |
| A ruling on a visit of three days before marked a rival's copy of its id | `locate` stops at the recent pages |
| A saved ruling stayed `unknown` once a rival had copied the id. A copied id also set another's `DTSTAMP` | The marker has no holder, and dates are kept by id alone |
| A visitor with the id of all zeros was in no list, report, calendar or feed of the owner's | That id stands for none |
| Identical bookings that TypeScript sent at once got two doors | A generated key names the id, so the twins do not collide |
| After a recovery, `space.stranded` was posted again under a new id | The id names the present genesis |
