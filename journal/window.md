# The window

## The problem

A seat must know every key, folder and id that the last 64 blocks touched, in under 64 MB for 1,280,000 bookings. That
is 50 bytes a booking, for five names. It must also hold that for several rival blocks at once, pass it to its crew, and
commit to it in the header.

| option | bytes a name | |
| --- | --- | --- |
| a hash map from 128-bit fingerprint to height, with a list for each block to expire by | over 40 | Too large, and a rival block needs an undo log |
| a Bloom filter for each block | 4 | At one false conflict in a million lookups. A repeated id would then be wrongly left out, too |
| **a sorted array of 64-bit marks for each block** | 8 | chosen |

These were compared by arithmetic, and only the last was built.

At first sight an array for each block means 64 searches for each name. But a transaction conflicts only with blocks
*after its read height*, and an id can only have been included there too. That is usually two or three blocks. The arrays
never change, so rival blocks share them, a snapshot is a list of pointers, and a block's changes are just its array.

## 64 bits are enough only with a salt

With fixed fingerprints, an attacker who would be content to hit any of a million dock slots needs 2^44 tries for a
key of its own that collides with one. So each block's marks are SipHash under a key from that block's lot, which only its
leader knows before the block's contents are fixed. By chance alone, a lookup in a full block errs once in 10^14.

## One weight caps everything

A block needs caps on its bytes, its transactions, its marks and its lookups. If marks ran out while a block was being
decided, a broker that wrote 1,024 keys at a time could make others' bookings fail. So each transaction has one weight: the
largest of its bytes, 256, and 70 for each name that it could mark or look up. A block weighs at most 8 MiB, which bounds all
four, and gatherers and leaders share that weight out fairly *before* the block is decided.
