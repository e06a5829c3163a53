# The Gate marked the wrong truck, and showed an evicted load as booked

**Who found it.** A separate test of the console, in Chromium on four real peers.

**How it showed.** After a click on the background a scan went nowhere, and Arrived marked the load before. A click in the field joined two scans. An evicted load stayed green for 14 s, and the report was up to 60 s old.

**The cause.** A scan relied on the field having the keyboard and its text being selected. The Gate and the report followed no stream, and a second scan of one load changed no address.

**The fix.** At the Gate, the first letter after a search, or one typed outside the field, begins a new load there. The Gate reads every 2 s and at each scan. The report follows the facility's changes.

**Tests.** `test_the_gate_marks_the_load_that_was_scanned_last`, `test_the_gate_and_the_report_show_an_eviction_within_ten_seconds`.

**The cost.** More reads while the Gate or the report is open.

**A wrong guess.** Selecting the field's text at each click is not enough: Chromium clears a selection that was clicked after the click's handlers have run.
