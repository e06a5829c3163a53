# Durability: the journal and the shelf

## The problem

A vote may be sent only after it is on disk with the seat's pieces of the block, and that wait is inside every
booking twice. After any crash, a peer must either remember every vote that it sent or know that it does not.

## Telling a torn tail from a flipped bit

The usual log drops everything from its first bad checksum. If a bit flips in the last vote, such a log forgets a vote
that was sent and looks healthy, and the peer may vote again the other way. Options:

| | cost | verdict |
| --- | --- | --- |
| call every bad tail damage | nothing | after a general power loss many seats would have no journal, and the log would wait for operators |
| sync, write a commit record, sync again | a second sync | exact, but doubles the wait |
| after each sync, note its length near the start of the file, and let the next sync carry that | 0.19 to 0.22 ms a sync, against 0.19 to 0.20 without | chosen |

A bad entry before the noted length is damage, and a damaged journal counts as none. That left one case: the power
fails before the last note reaches the disk, *and* a bit flips in that same last group. [A second sync now closes it](../bugs/storage/vote-in-a-torn-tail.md).

There are two notes, overwritten in turn, so that tearing one leaves the other. Our first version, which was never committed, always began with
the first note after a restart. The crash test found the flaw on its first run: one power loss tears the second note,
the next tears the first, and a sound journal is thrown away. It now begins with the older or the broken one.

## One sync a vote

Pieces live on the shelf, which has a file and an index, so the plain way is three syncs. Measured with a small script
of writes and `fdatasync`, on ext4 in an Intel Xeon (Emerald Rapids) VM; the median of 200, in three runs:

| | one file | three files |
| --- | --- | --- |
| 2 KB | 0.19 to 0.20 ms | 0.49 to 0.53 ms |
| 1 MiB | 0.96 to 0.97 ms | 1.26 to 1.37 ms |

This disk syncs unusually fast, and a laptop's would multiply the gap. So small items are copied into the journal, and
put back on the shelf at the next start if they were lost. Above 256 KiB, writing the bytes twice would cost about as
much as the two syncs that it saves, so the shelf is synced itself. Filling the journal with zeros in advance halved a
small sync (0.10 ms), which is too little of a booking to be worth the code.

## A shelf with nothing in memory

redb would have been less code, but in the prototypes it took 9 MB of a 30 MB budget and wrote 400 KB for a 40-row
commit. A table with a slot for each height fails differently: a height can have several blocks, so slots would be
overwritten, and a torn overwrite could hide pieces that were synced long ago. Neither was built. Each 1,024 heights
have one file of items and one of 16-byte lines, and both only grow. A lookup reads those lines and then the item.

A gap among the newest headers, from a crash or a flipped bit, lowers the shelf's tip, and the peer fetches them again.
Nothing is removed from the shelf yet. That waits for the archive.

## A full disk

We first planned to hold writes in memory and retry. That needs a bound, a rule for passing it, and trust in a file
after a failed sync, when Linux may already have dropped its pages. Instead any error ends the store, and the peer
stops its roles, says why in its status, and starts them again from the disk once there is room. That is the path of a
crash, which is the one that the tests exercise.

## Can the tests fail?

`Simulated` loses, cuts and garbles each unsynced write on its own, and can stop at any call. We planted eight bugs,
one at a time:

| planted | caught by |
| --- | --- |
| no copies in the journal; no sync of the shelf before a swap; none of the new journal before its rename; none of the directory after it; none on opening | `no_crash_loses_a_vote_that_was_synced_or_the_pieces_behind_any_vote` |
| new shelf files' names not synced | `a_peer_that_never_syncs_comes_back_with_no_gap_below_its_tip` |
| the noted length ignored | `a_flipped_bit_in_what_was_synced_is_never_taken_for_a_torn_tail` |
| a torn tail not cut off | nothing, so we added `what_followed_a_torn_entry_never_comes_back` |
