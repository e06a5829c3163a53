# A shard was never served again when each copy was damaged in another row

**Who found it.** A reading of [the fix that keeps damaged copies](read-error-erased-a-shard.md).

**How it showed.** Four real peers were founded on 400 rows and stopped, and another row was damaged on each disk. None served the shard again, and a confirmed booking in it could not be read.

**The cause.** A chunk is proved from a whole tree, which no keeper could build. And one bad checksum made the store refuse all of a shard.

**The fix.**

| where | what it does |
| --- | --- |
| `store/rows` | Gives the SSTables that pass their checksums, and what looks like rows in the others. A line starts with a hash of its folder, which shows where lines begin again. A page that gives an error counts as zeros |
| `keeper/guess.rs`, `holding/mend.rs` | After six rounds of asking in vain, replays runs over that up to the certified tree, rebuilding the blocks that the disk lacks. It then reads up to four fellows' drafts, and keeps only the differences |
| `proofs/mend/search.rs` | Votes on each key that differs, and tries outcomes against the certified root, likeliest first, for each subset of the fellows. A try hashes only the paths to those keys |

The keeper then copies the tree from itself, in proved chunks, as it would from a fellow. So nothing unproved reaches a disk, and the damaged copy stays until the shard is served.
The query is a new variant. Release 9647447a drops a message that it cannot decode and keeps the link, so it costs a mender one timeout, and later copies the mended shard.

**Tests.** `keepers_mend_a_shard_whose_copies_are_each_damaged_in_another_row` and, on real peers, `imported_rows_are_served_again_after_damage_to_another_row_on_every_disk` failed before the fix.
`a_shard_is_mended_beside_a_liar_and_a_release_that_knows_no_mending` and the tests in `proofs/mend/search.rs` came with it.
In a trial with 60,000 rows under version 2, each of four disks got 30 flipped bits and three zeroed pages, and one peer ran release 9647447a. All served again in 14 s, and 1,385 keys read back rightly.

**The cost.** None until a keeper has a damaged copy and no fellow helps. Each pass then reads the shard from up to four fellows, may hold 32 MB for each, and may take 64 million hashes. The pause between passes doubles, up to 17 minutes.
The queries count as malformed messages at a peer of 9647447a.

**Wrong guesses.** That each sound part can be checked against the root: its proof needs the hashes of the damaged parts too. That whole SSTables would do: a small shard has only one, so it is the bad one everywhere.
That a new message needs a new version of the links. To mend only the imported rows and replay the log would need no common height, but a key forgets its imported row after 10,000 writes.

## A checksum for each row

Release 0.2.0's search was bounded. Two copies cannot outvote each other, so each row that was garbled and still well formed doubled the outcomes, and about a dozen exhausted them.
Only 256 damaged SSTables were read, and a fellow whose draft differed by over 32 MB was taken for a liar. The only objection to a checksum had been that 9647447a could not open the file.

| change | what it gains by itself |
| --- | --- |
| Each row ends with a CRC-32C, mixed with a random salt that the file lists for each SSTable | A flipped bit costs one row, and gives no false one |
| A damaged SSTable stays on disk, and is sifted as it is read | Any number of them may be damaged |
| `proofs::mend::join` takes the newest row of each key, for each subset of the fellows | No search. A keeper whose damage the checksums found never runs one |
| Such a keeper notes only rows that are newer than its own, and has room for as many as it has lost | The 32 MB no longer bound the damage. A liar gets no more memory than the lost rows could need |
| A founder keeps `rows.imported` until every shard has a snapshot. A keeper that lacks a whole shard begins from that copy, checked against genesis | A row that is damaged in every copy, or the loss of every `rows` file, no longer loses an imported shard. The blocks fill it, as they do one that began empty |

Checksums begin when the WAL's label rises to version 4's, which `upgrade ready` or a header of that version does. So 0.2.0 refuses a folder before it could meet such rows, and takes back any other.
An SSTable without a salt keeps its old bytes. Old SSTables are rewritten 32 MB at a time, or cold imported rows would never get checksums.

**The search stays,** for rows without checksums only: a peer that is not ready yet, or a shard that was damaged before it was rewritten. It also runs if every check of the disk passes and the root is still wrong, as after a fault of memory.

**Options.**

| option | why not |
| --- | --- |
| All of an SSTable's checksums at its end | It leaves rows' bytes alone, but one bad page would take the checksums of a thousand sound rows |
| No salt, so that a merge copies each checksum | A page left from an older SSTable would pass, and so would a value that a rival had made to look like a row |
| Count votes among true rows | Two copies that lost a key's newest row would outvote the one that has it |
| Compare rows by height alone | Runs are replayed over a copy that has lost a row, which gives the true value with too short a past. The pasts are compared too |
| Keep the user's own file of rows | A peer would have to parse and sort it again, with the old log's genesis at hand. A copy of the built shards needs only one hash |

**Wrong guess.** That the import is of use only as a whole, checked against genesis. A recovery then left it behind, and could not have used it, so one row that was damaged on both disks ended a shard.
The import now moves with the rows, and supplies the keys that a draft lacks. `the_import_still_has_a_row_that_every_disk_loses_after_a_recovery` shows that.

**The cost.** Four bytes a row, and a second copy of the import until the snapshots are made. The store's `busy` example ran 480,000 bookings over 8 shards of 400,000 rows, five times each, in turn, on an AMD EPYC:

| a keeper's processor time, µs | before: median (range) | after |
| --- | --- | --- |
| a read, which a booking waits for | 20.4 (17.7 to 26.5) | 19.0 (17.8 to 29.8) |
| a row that is written, in the background | 8.4 (7.9 to 10.6) | 8.9 (8.4 to 12.3) |

Both are within the noise. The second is probably a real half microsecond, since it stays when each run is scaled by its unchanged parts. Reads check no checksum: the proof does that.

**Tests.** `two_copies_mend_each_other_though_each_has_many_garbled_rows` was an expected failure. It has the same rows and the same 40 garbled values, now in two real files, in `store/tests/checksums.rs`.
On real peers, `two_keepers_mend_each_other_though_each_has_many_garbled_rows` and `the_import_fills_a_shard_again_that_has_lost_one_row_on_every_disk_or_every_row` fail on 0.2.0.
The older test on real peers now deletes the imports, and runs with and without checksums.

## What is left

Before its first snapshot, an imported row is gone if it is damaged in every keeper's copy and that shard is damaged in every founder's import. No more than five copies are joined at once.
After a recovery, the import mends damaged rows and cannot replace a whole `rows` file. A federation that 0.2.0 founded has no copy of its import, and its rows have the bounded search until `upgrade ready`. Made-up rows (`--keys`) get no second copy. A file that was renamed `rows.damaged` is not read.
