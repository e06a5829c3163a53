# The window

The first two sections tell of the first design, with salted 64-bit marks and no index. [One index](#one-index) is what replaced it.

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

## One index

"Usually two or three blocks" is true only while nothing is wrong. In overload reads grow old, each name is hashed and searched for once in every
block since, and so lateness makes more work. `cargo run --release -p harborline-protocol --example seat -- 8000 128 1024 AGE` gives the time to decide a
booking with a full window. These are single runs, each on one core of a shared Xeon.

| blocks since the read | an array for each block | with the index |
| --- | --- | --- |
| 3 | 5.2 µs | 5.5 µs |
| 60 | 24.9 µs | 5.4 µs |

So a fresh read gained nothing, and an old one now costs the same. The figures include the runs, the outcomes and the coding, which we did not time apart.

An index needs a name to have the same mark in every block, so the salt had to go, and marks grew to 96 bits. They are BLAKE3, since SipHash under a key that all know
promises nothing. An id is its own mark.

The hard part is rivals: a state must get the answers of its own last 64 blocks, whatever other blocks have been decided meanwhile, on any thread.

| option | |
| --- | --- |
| an exact index of certified blocks, and arrays for the rest | Slow again just when certificates lag, and a job that holds an older parent finds it has moved on |
| an exact index with an undo log | Only one fork can be read at a time |
| a persistent map for each state | A block touches most of its nodes |
| **an upper bound, shared by all forks, with each hit confirmed in the arrays** | chosen |

Only the last was built. It never forgets upward: an evicted mark raises its bucket's floor, and a rival's mark only sends a search to an array that
does not have it. So nothing expires, tags need only 16 bits, and a bucket of 15 marks is one cache line. A test compares it with plain arrays over 3,000
blocks with forks up to 128 deep. It is behind a lock, the only one in the ledger, and no answer depends on its contents.

It is rebuilt when the window has outgrown it or has shrunk to an eighth, and every 65,535 blocks. We have not measured that pause.

A peak's 1,280,000 bookings take under 80 MB, where they took 31, and the cap is 161 MB. The marks in a delta and in a snapshot are half as large again.
