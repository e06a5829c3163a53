# A flipped bit in the header file

**How it showed.** A restarted client was below a height that it had reported, with no error.

**The cause.** A write replaced the lower of two slots, and damage cannot be told from a torn write. So a client whose newer slot was spoiled took the older.

**The fix.** A write fills both slots, the lower first, with a sync after each, and nothing is reported until both are done. Opening the file brings a slot that is behind up to the other, since
what it holds can be reported at once. The format is the same.

**Tests.** `a_flipped_bit_in_the_header_file_takes_no_client_back`. `a_client_walks_epochs_and_keeps_its_place_across_a_restart` asserted the bug, and now asserts that neither flip lowers the height.

**The cost.** A second sync a block, before a receipt is reported by a client that has a header file.

**What was tried against it.** 3,671 damaged copies of a real file: two bits of each byte of either slot, a cut at each of those bytes, and each sector zeroed or put back as it was a write before.
Every one started at the reported height or was refused. A file that is emptied or removed is a new one, as it always was.
