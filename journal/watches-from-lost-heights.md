# A library's watch resumes from a height that a recovery lost

**How it showed.** A program stores height 68. A recovery keeps only the first few blocks, and the new log writes a key at height 9. A watch from 68 never tells of that write.

**The cause.** `Client::watch` takes a plain height, and the new log uses the lost heights again. Feeds and Python's watches are built on it.

**Not fixed.** These rules were weighed, and none was built:

- Refuse the heights that lost blocks could have had. No one knows how many were lost unseen, so those are all the heights after the recovery, for good.
- Refuse those unless the caller names the federation. Then every program that lists a folder and watches it from that height fails after any recovery, even one that lost nothing.
- Trust only heights that this client has reached itself. It may reach the stored one before the watch starts, and a sound height from its last run is refused.

The cure is for reads and watches to give out, and take back, a place that names its federation, as an event's id does. That changes every signature that has a height.
Until then, a program stores the federation's identity with its height, and reads afresh when they differ.
`a_watch_of_the_library_misses_nothing_silently_after_a_recovery_that_lost_its_last_blocks` is expected to fail.
