# The only holder of an old epoch was crowded out by holders of newer ones

**Who found it.** A reading of the rule that bounds a vault's list of assignments.

**How it showed.** In a model of the registry, a broker's places changed hands four times while no successor could get the first epoch. The first holder was dropped from the list, and so would have freed that epoch's pieces.

**The cause.** Of a broker's draining assignments for one place, `within_bounds` kept the three that hold most. Later ones had gathered more new epochs than the first had old ones.

**The fix.** From protocol version 3 it also keeps the one that goes furthest back, and each that holds something which those that hold more do not, as far as the broker's room goes.

**Test.** `the_only_holder_of_an_old_epoch_is_not_crowded_out_by_later_ones_that_hold_more`.

**The cost.** One more assignment for each place, at most.

**What is left.** The list must have a bound. A broker whose every place has a peer of its own, and changes hands five times while each holder gets something that no other can, still loses one of those holders.
