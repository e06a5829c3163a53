# A shard was never served again when each copy was damaged in another row

**Who found it.** A reading of [the fix that keeps damaged copies](read-error-erased-a-shard.md).

**How it showed.** Four real peers were founded on 400 rows and stopped, and another row was damaged on each disk. None served the shard again, and a confirmed booking in it could not be read.

**The cause.** A chunk is proved from a whole tree, which no keeper could build. And one bad checksum made the store refuse all of a shard.

**The fix.**

| where | what it does |
| --- | --- |
| `store/rows` | Gives the SSTables that pass their checksums, and what looks like rows in the others. A line starts with a hash of its folder, which shows where lines begin again. A page that gives an error counts as zeros |
| `keeper/draft.rs`, `holding/mend.rs` | After six rounds of asking in vain, replays runs over that up to the certified tree, rebuilding the blocks that the disk lacks. It then reads up to four fellows' drafts, and keeps only the differences |
| `proofs/mend.rs` | Votes on each key that differs, and tries outcomes against the certified root, likeliest first, for each subset of the fellows. A try hashes only the paths to those keys |

The keeper then copies the tree from itself, in proved chunks, as it would from a fellow. So nothing unproved reaches a disk, and the damaged copy stays until the shard is served.
The query is a new variant. Release 9647447a drops a message that it cannot decode and keeps the link, so it costs a mender one timeout, and later copies the mended shard.

**Tests.** `keepers_mend_a_shard_whose_copies_are_each_damaged_in_another_row` and, on real peers, `imported_rows_are_served_again_after_damage_to_another_row_on_every_disk` failed before the fix.
`a_shard_is_mended_beside_a_liar_and_a_release_that_knows_no_mending` and the tests in `proofs/mend.rs` came with it.
In a trial with 60,000 rows under version 2, each of four disks got 30 flipped bits and three zeroed pages, and one peer ran release 9647447a. All served again in 14 s, and 1,385 keys read back rightly.

**The cost.** None until a keeper has a damaged copy and no fellow helps. Each pass then reads the shard from up to four fellows, may hold 32 MB for each, and may take 64 million hashes. The pause between passes doubles, up to 17 minutes.
The queries count as malformed messages at a peer of 9647447a.

**Wrong guesses.** That each sound part can be checked against the root: its proof needs the hashes of the damaged parts too. That whole SSTables would do: a small shard has only one, so it is the bad one everywhere.
That a new message needs a new version of the links. To mend only the imported rows and replay the log would need no common height, but a key forgets its imported row after 10,000 writes.

## What is left

A row that is damaged in every copy is gone. Short of that, the search is bounded. Two copies cannot outvote each other, so each row that is garbled and still well formed doubles the outcomes, and about a dozen exhaust them.
`two_copies_mend_each_other_though_each_has_many_garbled_rows` is expected to fail. A checksum on each row would settle those, but 9647447a could not open the file.
A fellow whose draft differs by over 32 MB is taken for a liar, and no more than five copies are joined at once. A file that was renamed `rows.damaged` is not read.
