# A series did not warn that the facility's date differs

**Who found it.** A separate test that recorded clients' requests.

**How it showed.** `appointment book F 'tomorrow 8am' --weeks 2`, and a dry run, lacked the warning that a single booking gives.

**The cause.** A series never read the facility's time zone, since the gateway applies that.

**The fix.** It reads the zone if a time is relative, and warns.

**Tests.** `a_series_warns_that_the_facilitys_date_differs`.

**The cost.** One more read for such a series.
