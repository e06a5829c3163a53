# Restarting the log

## The problem

After every peer loses power at once, someone must have the state at the last notarized block, and bookings should flow
within 15 s. The design kept a checkpoint each epoch and replayed the blocks since from their pieces. At the peak an epoch
is 1,000 blocks of 2 MB. Each of 1,000 members would fetch and decide 2 GB, which takes minutes.

## Journal the changes

Members off duty already follow the state by each block's *changes*: its marks, its outcomes and its runs' roots, about
80 bytes a transaction. So every member appends those to its journal, and a vote's fsync covers them. The journal is
swapped for a snapshot every 128 blocks. A restart reads one snapshot and at most 128 steps from its own disk.

It costs about 3 MB/s of writing at the peak, and only while a peer is in the pool. In return seats never rebuild a
block from pieces, so there is one way to get state and not two: steps, or a snapshot and then steps, whether from the
journal or from another member. Pieces are for keepers that lost unflushed rows, for history and for audits.

A member keeps its state until the *next* pool has certified a block. Until then, that pool may not have it.

## A heartbeat is an ordinary transaction

A restarted peer must learn a round in which it cannot have voted. It submits a transaction with a fresh nonce, as a
client would, and reads the round from the receipt. Any outcome will do, even a denial. That needs nothing new in a block.

When the log is stuck without it, it waits 2.5 s and then asks the round's twelve first collectors, who are all that it could have
voted to, for certificates and for its own votes. It resumes once two-thirds of them have answered, and asks more of the
committee while they do not. Until 50152c2 it asked all 200 seats, and the 20,000 handshakes were part of why 640 peers on eight
small machines never made a first block. A founder's first start
goes this way too. We thought of a shortcut for a journal that has never been used, and dropped it: a disk rolled back to its
first day looks exactly the same.

That rule let [old disks fork the log](../bugs/consensus/old-disks.md), and [a large pool wait for minutes](../bugs/consensus/slow-resume-of-a-large-pool.md). Those pages have the present one.
