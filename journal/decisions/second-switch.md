# A second switch of protocol version

**The problem.** Several fixes change what seats decide, and version 2 is released. A reading of the code before any log had switched twice found four things that assumed one switch.

| assumption | what a second switch would have done |
| --- | --- |
| A header's `protocol_since` is the end of version 1 | Feeds would skip every change of version 2. A log founded on version 2 would seem to have run version 1, and forget who an import had said made a trailer |
| A peer says that it is ready for the newest version that it knows | Seats refuse any but the next, so a program two versions ahead of a log of version 2 would never be ready |
| Only consent to the newest version counts | Consent that was given with the last release, to a peer that was down, would be lost |
| Every claim is of version 2 | A new rule of replay would change which old claims stand |

**Where to keep the end of version 1.** A new field in the header would make release 9647447a take version 3's headers for damage, where it should say that it is outdated.
Every reader of the header's field meant the end of version 1, so the field now means that, and is called `v2_since`. Its bytes are as before. Rosters and the registry still have the latest switch.

**How to tell which version wrote a row.** Comparing a row's height with that of the switch needs a header, and after a restore a list of switches for each earlier generation, in the genesis and in every export.
Instead seats append the version to the value of each row of a page, from version 3 on. Whatever carries a row carries that too. It costs one byte a row, and ten in a block that has claims. Plans and deeds have no such byte, since no rule for them has changed.

**Claims across the switch.** A claim that was read under version 1 is too old under version 2, since version 1's blocks left no footprints. Version 2's do, so the second switch refuses none.

**Tests.** `neither_a_second_switch_nor_a_recovery_moves_the_end_of_version_1`, `a_feed_tells_of_what_each_version_booked_after_two_switches`, `a_federation_of_protocol_version_2_switches_and_is_recovered_with_all_that_it_gave_out` and `version_2_is_frozen`.
