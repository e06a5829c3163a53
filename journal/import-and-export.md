# An import dropped one of two holders of a key, and an export did not sync its folder

A file of first rows gave one held slot to two brokers. `found` kept the later line and said nothing, so the first broker's booking
was gone. Sorting a shard's rows let the last of several with one key win. An import now refuses any key that it is given twice, and names it.
The test is `an_import_that_gives_one_held_key_to_two_brokers_is_refused`. It costs a set of one shard's keys while that shard is sorted.

`export` synced its file and then named it, but did not sync the folder. A power cut could so take a file that it had called verified.
It now does, at the cost of one more sync. `an_export_syncs_its_folder_once_the_file_has_its_name` watches its system calls, where there is `strace`.

By reading, a repeated key cannot hide in another shard or in a snapshot, since both kinds of import are dealt out by key and checked in one place.

## An export left out a confirmed booking

**How it showed.** Only a peer that was behind answered. `export` said "Verified" and ended with 0, and the file lacked a booking that had been confirmed before it began. A federation that is restored from that file gives the slot again.

**The cause.** It took the newest header that a peer would show. It was the one read that had been left out of [the rule for freshness](stale-reads.md).

**The fix.** `Client::export` proves its block fresh, as any read does, unless it is given a height. The command has `--min-height` for that.
The test is `an_export_that_names_no_height_leaves_out_no_booking_though_only_a_peer_that_is_behind_answers`.

**The cost.** One more block. In a stall, an export that names no height fails after a minute, and says to name one. The simulation's exports name their client's height, and are held to that as before.
