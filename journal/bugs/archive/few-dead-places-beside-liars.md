# Liars and a few dead peers stopped the archive for good

**How it showed.** Ten brokers of forty stored nothing, and four others died. After 1,200 blocks 151 epochs were waiting, so no shelf was pruned and no keeper let go. Liars that refused only new snapshots kept the old one from ever being renewed.

**The cause.** [The rules for places](places-pile-up.md) give a withheld place a spare whose word does not count, and then took that place for repaired. So the dead peers' 20 places were under the 30 at which a repair begins, though only 130 could vouch.

**The fix.** A vault that is short of a quorum repairs every weak place at once. It is short if an epoch has waited for two heartbeats' lives, if the last snapshot asked for has lapsed, or if under 134 places that count hold the safe one.

**The cost.** In such a vault every absence costs a copy. A keeper that withholds a snapshot can bring that about until the next one is safe.

**Tests.** In `proofs`, `tests/rules/custody/`: `liars_that_store_nothing_and_a_few_dead_peers_do_not_stop_the_archive` and `liars_that_take_no_new_snapshot_and_a_few_dead_peers_do_not_stop_its_renewal`.
The rogues' seeds missed it, since they ask for progress only once the rogues have gone.

**Not taken.** Counting the spares among the 30 is simpler, but a liar that claims a little now and then is never weak, and gets no spare.
