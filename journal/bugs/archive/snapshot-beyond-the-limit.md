# A keeper's snapshot ignores `archive_megabytes`

**Found by** a second separate test of the core. **It is open, and no fix has been tried.**

Under a limit of 2 MB, a keeper wrote 25.6 MB. By reading, `Commission::carry_out` does not check for room, as an archivist's survey does.

`test_a_snapshot_keeps_to_the_archives_limit` shows it.
