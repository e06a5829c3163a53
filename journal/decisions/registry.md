# The registry in the log

## The problem

The first registry was a few vectors, hashed whole and fixed at genesis. Every peer decoded all of it and learned every
address. To change it in the log, a seat needs a version for each rival block, with 200,000 peers in each, and a peer
outside the pool needs to prove a few rows without holding the rest.

## One type for storage and for proof

Every row has a number, so each table is a `Column`: a persistent binary tree whose hashes are worked out when asked
for. Hiding rows leaves the root unchanged, so the same type is the state, the snapshot and the proof.

We weighed two others, on paper only. The rows' own trie could prove that a key is *not* enrolled, but it is not
persistent. A Merkle map beside typed maps would hold everything twice. The price of numbers is that no one can prove
"this key is not enrolled". A client asks several members, and a peer only tells its operator that it seems revoked.

A revoked peer's row is dropped, since 10,000 an hour would otherwise pile up. So an old row's broker can always be
named, and its peer cannot.

Measured by `cargo run -p harborline-protocol --example registry`, with 3,000 brokers and one voter in each. These are the
best of several tries, in the test profile, on a very busy Xeon VM.

| peers | encoded | a clone | an empty block | a block with 100 heartbeats | laying out the stake | decoding and hashing |
| --- | --- | --- | --- | --- | --- | --- |
| 20,000 | 3.0 MB | 0.2 µs | 50 µs | 0.5 ms | 8 ms | 0.12 s |
| 200,000 | 19 MB | 0.2 µs | 57 µs | 0.6 ms | 99 ms | 1.1 s |

The stake is laid out once an epoch, while the drawing block's round waits.

## Actions, not edits

Off-duty members could have been sent the changed rows. They are sent the committed actions and run the same code, so a
heartbeat is about 45 bytes to them and not a row of 300, and a replay needs only the block's body. A booking pays one byte.

An action carries every key that its signatures are checked by. So they are checked with its batch, before the round, and
deciding only compares keys. Its weight counts a BLS check as 48 bookings. An order's transaction is signed by the root
key itself, and a join's by the invitation's key, which saves a signature in each.

## Genesis in two parts

A genesis file's front has the settings, the brokers, the first roster and the registry's root. Only the first pool reads
on. With 3,000 brokers the front is 0.70 MB at 20,000 peers and at 200,000 (measured). A lazy loader inside `Genesis` would
have put a file read that can fail behind every accessor.

We started 20 peers of a federation of 20,000 with 3,000 brokers, without the rest, so with no traffic. Those outside the pool
each took 27 MB, of which 7.8 MB was their own and the rest the test build's shared pages. The one member took 67 MB.

## In parts (40af7e8)

A snapshot carried the whole registry, and in the first half of an epoch the frozen one too. With voting keys that is about
290 bytes a peer, twice, so 90,000 to 110,000 peers would have passed a link's 64 MiB.

A larger limit would let every member make us hold that much. Cutting the encoded bytes would tie a newcomer to one sender,
who could lie in the last part. So we used the columns again: a snapshot shows the first 2 MB of peers and of vaults, and each
further part fills in rows whose hashes are known already. Members keep the last 256 versions, which share their rows, so any
of them can send any part. The frozen registry goes as its difference from the present one, and so does a second snapshot for a
member that fell behind meanwhile.

The registry of 200,000 peers in the table above went in nine parts, the largest of 2.9 MB. With a voting key for every peer it was 50 MB,
in 24 parts (7149325). That is in one process, as is the
simulation's test with 30,000 keys and a liar. The test failed at first because no part was ever sent: every simulated peer
had the whole genesis file, and filled the gaps from that. Now only the first pool has it, as in a real federation.

## What was wrong

- We let an invitation expire by the inviter's clock, and a block's time can lag that under load. It now counts from the log's.
- A join was queued as its broker's whoever signed it, so anyone could have copied an invitation out of the log and
  spent that broker's share. We found that by reading.
- A revoked peer that was restarted waited for ever to learn its shards, and so did `dev`.

## Known limits

- A member writes the whole registry to its journal every 128 blocks.
- A rotated peer's old keys keep their seats for up to two epochs, and the new ones cannot vote in them.
