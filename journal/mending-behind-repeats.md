# A liar keeps a peer mending by repeating a true header

**How it showed.** In a reading of [the fix for a repeated roster](mending-without-seats.md). A member that is asked for old headers gives one, and gives it again every 5 ms.
After a minute the wiped peer was still at height 1, and its shelf had grown to 4.5 MB. An answer may hold 64 headers. Without the repeats it mends within that minute.

**The cause.** `Mender::hear_headers` takes any member's answer that begins at `next`, asked for or not. Each shelves its headers again, and puts the next scan off by 30 ms. Only a scan moves `next`.

**Not fixed.** Headers should be taken only while the last scan lacks them, and once, as a roster is. `an_empty_disk_is_mended_though_a_liar_keeps_repeating_a_true_header` is expected to fail.
