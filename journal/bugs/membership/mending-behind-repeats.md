# A liar keeps a peer mending by repeating a true header

**How it showed.** In a reading of [the fix for a repeated roster](mending-without-seats.md). A member that is asked for old headers gives one, and gives it again every 5 ms.
After a minute the wiped peer was still at height 1, and its shelf had grown to 4.5 MB. An answer may hold 64 headers. Without the repeats it mends within that minute.

**The cause.** `Mender::hear_headers` takes any member's answer that begins at `next`, asked for or not. Each shelves its headers again, and puts the next scan off by 30 ms. Only a scan moves `next`.

**The fix.** Headers are taken only from a member that was asked for them, once for each question, and only while they are still lacked. A late answer still counts, so a slow link mends too.
`an_empty_disk_is_mended_though_a_liar_keeps_repeating_a_true_header` shows it.

**Its sibling.** A member that gave one header was asked again for having helped, so a liar could give 399 one by one, at its own pace. Now only one that gives 64, or all up to its epoch's end, is asked again:
`an_empty_disk_is_mended_though_a_liar_gives_one_header_at_a_time`. That test first passed without the fix, since a peer that is under 128 blocks behind gets its headers by following the log.

**The cost.** An honest member's short answer means that another is asked next.

**What was tried against it.** A liar that followed each header with the last of its epoch looked as if it had given them all, and set the pace again. Headers now count only while their heights follow on:
`an_empty_disk_is_mended_though_a_liar_follows_each_header_with_the_last_of_its_epoch`. Late and lost answers held: `an_empty_disk_is_mended_though_old_headers_come_late_or_never`.

The first test began 100 blocks behind, and after other changes its peer got every header by following the log, so the liar was never asked. It begins 200 behind now, and fails without the fix as before.
