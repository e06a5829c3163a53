# The archive's snapshots starved the rounds on office uplinks

**Who found it.** A separate test of the core.

**How it showed.** With 68 MB of imported rows and uplinks of 2 Mbit/s, 29 to 47 bookings were made in 90 s once snapshots began, against 439 without. The slowest took 20 s.

**The cause.** The archivist worked at 8 MiB a second whatever its uplink, in the lane that shreds and parts use, and asked again for what was only slow. And under `upload_kb_per_s`
a vote waited for the write before it, which had 64 KB and waited in turn for every other connection's.

**The fix.** Pieces, parcels and copies of shards go in the background lanes. Under a limit, a write has about 10 ms of bulk. The archivist keeps to half of the limit, and stretches its timeouts to match.
A link drops the repeats of an answer that it has yet to send.

**The cost.** At 2 Mbit/s the archivist is 16 times as slow to give up on a repairer or on a snapshot's maker. Under a limit of less than 6.5 MB a second, bulk takes more writes. Folds now share their lanes.

**What was left,** until [the spare lane](../../decisions/spare-lane.md). Without `upload_kb_per_s` the pace is still 8 MiB a second, and lanes do nothing about the queues in the kernel and the network.
In the test, the snapshots of 18 MB of rows took about nine minutes, and the peers offered their links 268 MB for them.

**Tests.** `sim`: `snapshots_are_made_and_hold_up_no_booking_among_offices`. A booking was left undecided after 30 s before, and the slowest now takes under half a second. That is with the setting. Without it the slowest takes 15 s, and `snapshots_are_made_and_hold_up_no_booking_among_offices_with_no_upload_limit` was an expected failure.
`links`: `on_an_office_uplink_a_vote_waits_behind_little_and_no_channel_escapes_the_limit`.
