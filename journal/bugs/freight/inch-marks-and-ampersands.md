# Doors with inch marks were mangled, and `R&D` was refused

**Who found it.** A separate test of the recent fixes to typed input and the console. Release 9647447a had neither fault.

**How it showed.** An edit of the console's list `48" dock, 53" dock` sent one door with that whole text for its name. A new door named `R&D` or `S&R 1` was refused as a list.

**The cause.** The console took any two quotes for a pair. The guard against `7&8` took every single letter beside `&` for a door.

**The fix.** A quote opens only where a name begins, and closes only where one ends, in the console and on the command line. The console first looks for the plan's own names in the field, so a stored name stays whole whatever it has in it.
Two letters are a list only if they rise, and either are neighbours or have spaces between them.

**Tests.** `test_doors_with_inch_marks_and_ampersands_outlast_an_edit`, `doors_in_words_are_a_range_or_are_refused`.

**The cost.** `A&C` is one door, as it was in 9647447a. A new door named `A&B` or `H & M` needs double quotes.

**A wrong guess.** Quoting alone looked enough. But 9647447a stored `"Bay 1` and `North"` as two doors, and a name may have a quote before a comma.
