# Every view waited for a lost block

**Found by** a separate test of the [fixes to feeds](what-feeds-left-out.md), which caused it.

**How it showed.** With the block of a former plan lost, each look-up, list and day took 4 s.

**Cause.** Each view sought the block anew, and nothing remembered a miss. A block that took over 4 s was never had at all. A calendar sought a plan's header with the client's whole patience.

**Fix.** `Archived` fetches in the background. Views wait only during the first 4 s of the first fetch. A feed that lacked such a plan looks again each minute.

**Test.** `only_one_view_waits_for_the_lost_block_…` and `a_feed_finds_a_silent_change_of_time_zone_once_the_archive_is_back`.

**Cost.** A program waits once for each lost block, and seeks it again every 30 s while views need it.
