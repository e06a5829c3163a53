# A large write that was too old stayed "unknown"

**Found by** a separate test of the core.

A write of 1,000 rows that had read over 64 blocks before got "unknown" after 30 s, and so did each repeat. With 900 rows it was aborted at once.

Batchers queue a late transaction as a stranger's, and always call a stranger's heavy one "busy". The client searched a closed window only after silence. It now does so after a refusal too, which proves that the write was never saved.

`a_large_write_that_is_too_old_fails_and_is_not_left_unknown` shows it.
