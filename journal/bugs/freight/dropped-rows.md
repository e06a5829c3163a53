# Rows that `book-csv` dropped

**How it showed.** After a quote that was never closed, the rest of the file was booked as one value, and the exit code was 0. And a file with one bad row exited with 1, "this command saved
nothing", after it had booked the others.

**The cause.** The CSV reader never fails on quotes. The exit code was the worst row's.

**The fix.** The file is refused, before any row is booked, unless each quote that opens a field is closed at that field's end. That also catches a stray quote that a later row's quote closes.
Where 1 or 5 would say that nothing was saved and a row was booked, the code is 6.

**Tests.** `a_quote_that_opens_a_field_must_close_it`, and the module `sheets`. The test of `book-csv` in `laptops` expected the false 1, and now expects 6 of the run that books.

**The cost.** A field such as `"a"b`, which was read as `ab`, is refused.

**What was tried against it.** By reading: quotes after a byte order mark, doubled, and at the file's end, and each mix of verdicts. A stray quote that a later field *ends* with, as `53"` does, makes
a sound field of several lines. No reader can tell which was meant, so the file is refused if a record has commas on two of its lines, as two rows would: `a_stray_quote_that_a_later_field_ends_with_swallows_no_rows`.
That also refuses a true field such as an address, with a comma after its line break. The test in `laptops` still asks for one exact code of every run, and for the same rows.

**Rows had the wrong numbers** after an empty line, which the reader passes over and a spreadsheet counts. So a result, or "row 3 has the same key", pointed at another booking's row. Empty lines are now counted, at no cost:
`rows_are_numbered_as_a_spreadsheet_shows_them_though_some_are_blank`.
