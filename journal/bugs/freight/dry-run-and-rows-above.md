# A dry run of one booking was false, and a row above a header was dropped

**Who found it.** A separate test of the clients.

| how it showed | the cause | the fix | the test |
| --- | --- | --- | --- |
| After a move, `appointment book --dry-run` said `already`, and the real command took a second door | The dry run went as a batch, whose rows know their twins by other rules and have no key of their own | A dry run may be `alone`, and then takes the single booking's path | `a_dry_run_of_one_booking_says_what_that_booking_would_do` |
| A booking above the header was dropped in silence if an earlier cell was `"Acme, Inc."` | Those lines were split as if quotes meant nothing, so that a stray quote could hide no row | They are read both ways | `a_booking_above_the_header_is_noticed_though_a_quoted_cell_has_a_comma` |

**The cost.** One optional field.
