# An import dropped one of two holders of a key, and an export did not sync its folder

A file of first rows gave one held slot to two brokers. `found` kept the later line and said nothing, so the first broker's booking
was gone. Sorting a shard's rows let the last of several with one key win. An import now refuses any key that it is given twice, and names it.
The test is `an_import_that_gives_one_held_key_to_two_brokers_is_refused`. It costs a set of one shard's keys while that shard is sorted.

`export` synced its file and then named it, but did not sync the folder. A power cut could so take a file that it had called verified.
It now does, at the cost of one more sync. `an_export_syncs_its_folder_once_the_file_has_its_name` watches its system calls, where there is `strace`.

By reading, a repeated key cannot hide in another shard or in a snapshot, since both kinds of import are dealt out by key and checked in one place. One that was spelled with JSON's escapes, 3,000 lines after the first,
was refused, from a file and through a pipe.

## An export left out a confirmed booking

**How it showed.** Only a peer that was behind answered. `export` said "Verified" and ended with 0, and the file lacked a booking that had been confirmed before it began. A federation that is restored from that file gives the slot again.

**The cause.** It took the newest header that a peer would show. It was the one read that had been left out of [the rule for freshness](../client/stale-reads.md).

**The fix.** `Client::export` proves its block fresh unless it is given a height. The command waits 20 s for that proof. No client can tell a stall from peers that withhold blocks, and an operator needs an export most in a stall.
So it then goes on with the newest block that it can get, and in place of "Verified" says that the export is of that height and is not proved to be the newest.
The test is `an_export_and_an_audit_go_on_in_a_stall_and_say_that_their_block_is_not_proved_the_newest`, and the library's is `in_a_stall_an_export_fails_unless_it_names_a_height`.

**Its sibling.** `audit` took the same header for the newest, and now does as `export` does. By reading, the other commands that ask for the newest header either prove it fresh or claim nothing from it.

**Tried, and undone.** A first fix failed in a stall unless a flag named a height.

**The cost.** One more block, and 20 s more in a stall. An export that is not proved the newest still ends with 0, so a script must read its line.

## An import could not come through a pipe

`--import /dev/stdin` called its first line malformed, and a named pipe hung. The file was opened once to see whether it was a snapshot, which used up its first bytes. Only a regular file is now looked at so, also by `verify`.
A snapshot is read twice, and so must still be a file. The test is `rows_that_come_through_a_pipe_are_imported_whole`.

## An empty file passed for an import

**How it showed.** An export of 5,836 bytes was cut to every shorter length and imported. All were refused but the empty one: `found` said "It starts with imported rows", and made a federation with none, in which every slot is free.
A copy to a full disk leaves such a file, and a command that fails leaves such a pipe. Founders whose copies differ would notice, but not those who all have that one.

**The cause.** A file that does not begin as a snapshot is read as lines, and no lines were no error.

**The fix.** An import that has no line is refused. The test is `an_empty_file_is_not_taken_for_an_import`. An export of a federation with no rows is not empty. Lines of JSON have no end mark, so a file of them that is cut between two still passes.

**Tried against it.** No document, script or other test imports an empty file. A file of one blank line is refused as malformed. By reading, a line that cannot be read is an error, and not an end.
`accept` is strict too, but a genesis that an earlier release made from an empty file has a root for each shard, so `accept` wants the import and refuses it. Founders who are midway must run `found` again, without `--import`.

## An import took a header that was made up

**How it showed.** Take two exports, from before and after a booking. Give the later one's header the earlier one's table, and put the earlier rows behind it. `verify` refused that file. `found --import` and `accept --import` took it, so the new
federation started without the booking.

**The cause.** An import held the rows to the header in the file, and that header to nothing.

**Why the file alone cannot settle it.** A snapshot has neither the genesis of its federation nor that one's identity. Its first roster or landmark can be checked only against the genesis, and so can the votes. Even with a genesis
in the file, a forger could name a federation of its own, with the true firms' public keys in its table of brokers. To show the founder a height and a date would only repeat what the forger wrote.

**The fix.** `found` and `accept` take an export only with `--exported-from`, the founder's own copy of the old genesis file. Before they write anything they run `verify`'s check, and print the federation, height and date.
The import then reads the file again, and refuses it if it is no longer of that block. The old federation is usually dead, so no log is asked, and an export that rests on a landmark needs `--trust-witnesses`.
`dev --import` and `roots` check nothing, as before. The tests are `a_snapshot_whose_header_was_made_up_to_leave_out_a_booking_is_not_imported` and
`an_export_that_rests_on_a_landmark_is_restored_with_no_network_only_by_trusting_its_witnesses`.

**The same rows as lines.** A genesis holds only roots, and lines of JSON can make those of a forged export. No mark in the genesis would help, since the forger would have it made from the lines.
So `--exported-from` refuses anything but an export, and without that flag both commands say that nothing vouches for the rows. A founder who restores from lines all the same takes them on trust.

**An upgrade.** An export is the way from a release whose genesis files this one refuses. So `--exported-from` reads an earlier version as if it were the present one. A file that is laid out otherwise does not hash to its own identity, and is refused.

**The cost.** A flag, which a script that restores must add, and one more reading of the export. A founder who has no copy of the old genesis file must get one from someone that it trusts. A true but old export still passes, so look at its height and date.

**Tried against it.** These were with the program, and none founded a federation on wrong rows.

- An export of 5,286 bytes was cut at 757 places, and given one more byte. `found` refused each. With one bit flipped in each byte, it refused 5,259 and made the very same genesis file from 27. By their place, 25 of those are in a list of the seats that voted, and two are a run's number of its shard, which an import does not use.
- `found` took true exports with no rows, at height 0, after one recovery and after two, of a federation that began from lines or from an export, and of the release with genesis files of version 8, before and after its recoveries. `accept` was run on some of these, and took them.
  A peer's own `genesis` served, and so did one that was cut behind its front.
- An export is refused with the genesis file from the other side of a recovery, as one that proves nothing. One from before a recovery needs the file in a peer's `retired-` folder, which the guide did not say, and now does.
- An export through a pipe is refused with `--exported-from`. So is a file that is not there, though as one that `export` did not write.
- With the check skipped, both tests fail.

## What was tried against the export

These were on four real peers, and found nothing more.

- One bit was flipped in each byte of that export. The import refused 2,290, and made the same roots from the other 3,546. By reading, those are in the votes and rosters, which only `verify` then checked. So an import also took a file
  whose header was made up, as above.
- The sync of the file, its renaming and the sync of the folder were each made to fail, and `export` was killed at each. It also ran under a limit on the size of files. It never ended with 0, and the name was either absent or that of a file that verified.
- Sixteen exports were each begun as soon as a write was confirmed. Ten of those writes were made while a peer was paused. In four that was the exporter's own peer, which in two stayed paused. Each export had its write.
