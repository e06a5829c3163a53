# A visitor's load became a formula in the owner's spreadsheet

**Found by** a separate test of inputs.

**How it showed.** The load `L-1;=7+7;x` was written to `visits.csv` as it was. A spreadsheet that splits at semicolons, as where the decimal mark is a comma, made `=7+7` a formula.

**Cause.** Only a cell's start was looked at, by one function in freight and another in the command line. Quotes do not help where only semicolons split.

**Fix.** One `text_cell` puts a `'` before each part that could start a formula, at the start or after a semicolon, past any spaces and quotes. Every CSV with users' text goes through it. A report has only brokers' names, which can have neither.

**Cost.** Such a load reads `L-1;'=7+7;x` in the file.

**Tests.** `no_part_of_a_cell_starts_a_formula` and `test_no_part_of_a_load_is_a_formula_in_any_file`.
