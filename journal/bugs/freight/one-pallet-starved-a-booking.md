# A rival starved a booking with one pallet

**Found by** a review of the claims' design.

**How it showed.** A rival took and released the second pallet of 26 in every block. A booking of four conflicted until its deadline.

**Cause.** A verdict can state only lanes that follow each other in the wish, and seats gave up if the first free ones did not.

**Fix.** From version 3 on, seats go on to the first run of free lanes that is long enough. A wish that has enough lanes and no such run still conflicts, so no worse wish wins.

**Tests.** `a_rival_that_takes_and_releases_one_pallet_in_every_block_starves_no_booking`, and `only_from_version_3_does_a_take_pass_over_lanes_that_others_have_split`. Cost: none beyond the look-ups that a take's weight covers.

## What is left

A rival that takes and releases every wanted door, or every fourth pallet, still starves the booking until the owner bars it. `a_rival_that_takes_and_releases_every_pallet_in_every_block_starves_no_booking` is expected to fail.
A cap on one broker's releases within the window was considered, and not built. The rival would use holds that lapse at once, or takes beyond the rows that readers count, and neither needs a release.
