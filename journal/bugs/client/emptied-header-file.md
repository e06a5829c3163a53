# An emptied header file passed for a new one

Found by reading the journal. A client whose header file had been cut to nothing started from genesis, so a stale peer could show it a lower height than it had reported.

New files were made empty. They now appear with a line of text, by a rename, and an empty one is damaged. A gateway and Python make a damaged file again from a height that is proved fresh. A file that is removed still cannot be told from a first start.

Test: `an_emptied_header_file_is_damaged_and_one_that_was_never_written_is_not`.

Cost: each release takes the other's file for damaged if no header was ever stored in it. That costs a gateway one block. A Rust program that calls `Client::connect` is told to remove the file.
