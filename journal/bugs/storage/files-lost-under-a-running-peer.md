# A running peer never missed its files of blocks or rows

**Who found it.** A separate test of the core found it for blocks. Reading what becomes of each other file in `data` found it for rows.

**How it showed.** `blocks-0` was deleted under three running peers in turn. None warned or said `mending`. When the fourth lost its disk, a confirmed key's history was gone.
A peer whose `rows` was deleted went on serving from the open file, and had no rows at its next start.

**The cause.** A missing file of blocks reads as empty and is made again by the next write, and the mender ran only once after a start. Nothing looked at the name `rows` once the file was open.

**The fix.** The block store remembers how long each file of blocks or rosters and each index was. It measures a file before each write, and all files when the peer takes stock, every 10 s or more.
If one has shrunk, the peer warns, writes back the headers and rosters that it has in memory, and mends all that it owes, [as after skipping blocks](../archive/every-voter-skipped-blocks.md).
If `rows` has gone, the peer copies the open file back to that name, and goes on with the copy.

**Tests.** `a_running_peer_says_that_it_is_mending_until_it_has_the_blocks_that_it_lost`, `a_running_peer_fetches_an_old_file_of_its_block_store_again`, `a_lost_file_is_reported_once_whatever_comes_upon_it_and_a_pruned_one_never`,
`a_running_peer_puts_back_its_file_of_rows`, and `a_file_that_is_deleted_while_open_is_put_back_with_what_was_written_before_and_after`.

**The cost.** No more system calls for a write, and two `stat` calls for each range of 1,024 blocks when stock is taken. Keepers' writes wait while `rows` is copied.

**Wrong guess.** That a peer should treat any lost file as a failed disk, and start again from what is left. That would close the deleted `rows` and drop the headers and votes in memory, each of which may be the last copy.

## The other files

These are by reading.

| File | If it is lost while the peer runs |
| --- | --- |
| `journal` | A member writes it anew from memory every 128 blocks. A peer that restarts before then finds it damaged, and abstains as after any lost WAL |
| the note | The next vote cannot rename it, so the peer stops and starts again in doubt |
| `ledger-0`, `ledger-1` | A member writes one of them every 512 blocks |
| `landing` | The next start may take an earlier header for the tip, and catches up |
| `archive-*` | [The peer refills them](../archive/repair-undone.md) |

## Damage in place

A file that was garbled and kept its length was at first mended only at the next start. Each taking of stock now also checks up to 8 MB of items against their checksums, going round the files. A file that has more bad items than last time counts as a loss.
The test is `a_flipped_bit_in_an_item_or_its_line_is_reported_once`. Stock still takes at most a 500th of one thread's time, so a large store is gone round more slowly. A line that a crash tore costs one needless round of mending after each start.
What is damaged is never served.
