# A keeper's snapshot ignored `archive_megabytes`

**Found by** a second separate test of the core.

Under a limit of 2 MB, a keeper wrote 25.6 MB, since `Commission::carry_out` never checked for room.

It now makes an archivist's check before each chunk. If the snapshot does not fit, the keeper deletes what it wrote, warns, and lets the request lapse. Otherwise it would write up to its limit again twice a second.

`a_keeper_writes_no_snapshot_that_the_archive_has_no_room_for` shows it.

**The cost.** A shard gets no snapshot until a keeper has room for all of it. The limit can be passed by one chunk of 256 KiB.
