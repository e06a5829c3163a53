# A leader that fills every payload fills the disks

**How it showed.** First by reading. In the simulation, one peer of four proposed 8 MiB whenever it led, and each disk had room for ten times what the honest bookings needed.
The three honest peers' disks were full within 40 blocks, and the log stopped.

**The cause.** A full payload is valid. Its block is coded four times over, the seats keep that until it is pruned, and the archive keeps it for good. That is so even if every transaction in it is denied.
Full blocks can also [come faster than the archive takes them](../archive/full-blocks-and-couriers.md), which puts off the pruning.

**The fix.** Seats trim what no broker pays for, and [budgets](../../decisions/budgets.md) bound what the liar can write in its own namespace.

**Tests.** `a_leader_that_fills_every_payload_does_not_fill_the_disks` failed until then. `bookings_fit_on_small_disks_and_outlast_full_payloads_on_large_ones` shows that it takes both the liar and the limit.
