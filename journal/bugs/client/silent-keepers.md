# Silent keepers hid the honest one

**Found by** a second separate test of the core.

**How it showed.** With 19 of a shard's 20 keepers silent, and the honest one ranked last, every read got 503, five times running.

**The cause.** Once its budget for retries was spent, a client asked the next keeper only every 2 to 4 s, so its 30 s ran out first. It blamed no one then, and the next read began in the same order.

**The fix.** When only a second is left for each keeper that has not been asked, the client asks one a second, whatever its budget. Keepers that were silent for 4 s rank last for a minute, whether or not the read got its answer.

**The test.** `silent_keepers_do_not_hide_the_honest_one_that_is_ranked_last`. Its first form read through the honest keeper's own gateway, and passed without this fix. It now reads through another peer's.

**The cost.** A read that no keeper answers sends a query to each. The first read among so many silent keepers still takes most of the 30 s, and a client with less patience needs several tries.
