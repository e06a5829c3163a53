# What each role must do for one block

This builds two of the options that [fixed-cost](../measurements/fixed-cost.md) and [quiet-peers](quiet-peers.md) turned down. [vector-pairing](vector-pairing.md) has the later profile and changes.

## The problem

At 50 appointments a second, 1,000 peers kept 15 cores busy (dd16e7e4). A member took 14.6 ms a block, 57% of it in BLS, and any other peer 1.4 ms. After each epoch, archivists' pairings took 8 more cores.
The aims were 8 ms for a seat, 1.5 for a member off duty, 0.1 for any other peer, a sixth of the feeds' bytes, and half of the sum over 600 peers with crews of two. **We have shown none of them to be met.**

## The roofline

The library's operations on one core of a busy Xeon, as the least of 60 runs, in µs:

| operation | µs | operation | µs |
| --- | --- | --- | --- |
| decompress a signature; a key | 17; 40 | Miller loop of 1, 2 and 8 pairs | 400; 537; 1,720 |
| check that a signature is in G1 | 53 | final exponentiation | 400 |
| hash to the curve | 75 | multiply by 128 bits | 78 |
| add 66, 134 and 200 keys | 73; 132; 187 | sign | 188 |

So a lone certificate takes 1.2 ms, and one more in a batch about 0.57. Each check has one hash to the curve and one decompression. These counts are from reading the code, for one block with crews of `c`:

| role | checks before | after | signings | messages in | floor in BLS, after |
| --- | --- | --- | --- | --- | --- |
| seat | 3: lot, notarize, certify | 2.25, or 3 if it may not defer | 2 | about 10, with 2 syncs and 2 jobs | 3.0 ms |
| collector, in addition | 12, and 400 decompressions | the same | | 400 | 22 ms |
| member off duty | 1 + 1/c | about 0.5 (c = 2), 0.35 (c = 5) | | 2 + 3/c, and a feed before | 0.4 to 0.6 ms |
| any other peer | 1/14 | the same | | 1 before; 1/14 to (1 + c)/14 after | 0.09 ms |
| archivist, in addition | 1 | 1, in a batch | | | 0.57 ms |

Each message wakes a link's thread and the node's. A peer's one check in 3 s is nearly its whole budget. A header with its votes is about 500 bytes and every keeper needs every run, so those bytes stay.

## What we built, and what each change gains

600 simulated peers with crews of two (334 members), 256 shards and ten writes a second, over 30 blocks with the memo off. Each row adds one change, by a temporary switch, and the four ran side by side, once.
The time is all the peers' state machines and the simulator's own, with no kernel or TLS.

| | CPU a block | checks a block | feeds' messages | feeds' KB |
| --- | --- | --- | --- | --- |
| before | 2,337 ms | 867 | 400 | 1,579 |
| one Miller loop for both pairs of a check | 2,214 | 867 | 400 | 1,579 |
| resting keepers | 2,249 | 869 | 183 | 560 |
| deferred certificates | 1,952 | 723 | 184 | 564 |

- **One Miller loop.** The library's `verify` runs one for the signature and one for the key. Together they share their squarings: 1,039 µs where it was 1,141.
- **Archivists** check 64 headers at a time, and skip those whose votes they have checked before. By the table above that halves their cost. We did not time it on peers.
- **Resting keepers** save messages and bytes, and no time in the state machines. Front keepers are about a fifth of these peers, and must answer at once, so they stay subscribed. They subscribe to the 64 seats for which the batchers were drawn, which leaves the other seats free to defer.
- **Deferred certificates.** In the test's pool, members that are not batchers move their tip 15 times in 40 blocks.
- **The simulation's memo** is behind a feature that only the fixtures turn on. A workspace's tests share one build with it, and the program is built without.

Pools of up to 64 members do neither, since all their members are batchers.

**Real processes gave no usable comparison of CPU.** With 600 peers, a tenth lying and 20 appointments a second, other work left the two runs 9.0 and 7.6 cores, and they made 2.3 and 1.7 blocks a second.
Both histories passed `check`. Feeds fell from 190 to 79 KB an appointment, and CPU from 431 to 397 ms an appointment, but CPU a block rose from 3.9 to 4.5 s.
A third run, with resting keepers alone and 4.2 cores, collapsed, as dd16e7e4 does when it is starved.

## Wrong guesses

- A resting keeper first gave two seats 600 ms each, and then asked its fellows. In the starved run keepers had 50 links, against 24 in the run before these changes. It now tries four seats, for twice as long each time.
  A keeper that was read then sat out that patience and refused, when a third of the seats fed no one. It now asks anew as it wakes.
- A keeper counted as catching up until its heartbeat was saved, and so stayed subscribed for up to 200 blocks after it started. With that fault, the same four runs took 2,387, 2,260, 2,205 and 2,017 ms, and feeds 795 KB.
- Deferring at first let a member serve a revoked key for three more blocks. A member now looks in the block's delta, whose digest the header has.
- Members drop their state when they leave the pool, which would have sent every resting keeper to its fellows at each epoch's edge. They keep the last runs for 32 more blocks.

## Not built

| option | gain, by the roofline | why not |
| --- | --- | --- |
| Reuse a statement's hash between signing and checking | 0.15 ms a seat | The library's safe interface hashes inside each call |
| Subtract absent keys from the committee's sum | 0.06 ms a check with crews of one | With larger crews each round has a new committee, whose sum costs more than its two uses save |
| Check deferred certificates in a batch | half of what leaving them unchecked gains | It would keep true votes on every member's shelf |
| A Chaum-Pedersen proof that the lot has the key's logarithm | 0.6 ms a seat | The next to try. It handles the voting secret outside the library |
| Check a parent's notarization together with the lot | 0.6 ms for a member that comes on duty | It would apply the parent's delta only once the proposal is here |
| Have only 133 seats check the lot | 0.35 ms a seat | A seat would vote for what it has not checked |
| Seats push many blocks at once | a message in 14 blocks | A crew's members learn of a block at different times, so a keeper could not tell late runs from missing ones |

## What it costs

- Only batchers are sure to hold true votes for every header. A lying collector can have other members shelve false votes for its round, until one of its certificates is the one that is checked.
  So an archivist asks a batcher for a new epoch, and so does a peer that keeps finding no headers.
- A member of a large pool keeps 32 blocks' runs and 72 tables, where it kept 24 of each.
- The simulation prices a backlog as so many feeds and one check. It still charges for every certificate, deferred or not, and no cost was lowered.

## What was tried against it

All of this ran in the simulation's `large_pools` scripts, once proxies, forwarded reads and admission had been merged. None ran on real peers.

| what broke | cause | fix |
| --- | --- | --- |
| One member kept every resting peer behind, past the 32 blocks for which seats keep runs | A peer asked for a backlog only once its tip had stood still, and one true header, sent unasked, moved it | A peer compares the log's time with the time that has passed, and asks at once when it has lost 1.8 s |
| Sources that answered with one header did the same | Only a silent source was replaced | The same measure replaces the source |
| A member stayed two blocks behind, and served a revoked key | It was not sent the first block's certificate, so the second's could seal nothing, and it waited 160 ms to ask | It asks a batcher at once. We did not find why its collector sent nothing |
| A resting keeper's first read waited 500 ms | Its request came within 100 ms of its last, and was dropped | Such a request gets an empty backlog |
| An idle proxy paced its clients | Admission took a deferred tip for a late block | A proxy with nothing in flight is as patient as in an idle log, and gaps are divided by their blocks |

What held: with a collector that forges every certificate, an auditor finds true votes for each block, the epoch is archived, and a member that was down catches up.
By reading: a batch's weights cover every signature, key and digest; each signature is checked alone for the subgroup and infinity; a segment's first link is hashed whole; and a salvage's reader checks a later header's votes.

If all honest batchers are lost after such a forgery, archivists [piece the epoch's votes together](../bugs/archive/certificates-from-one-peer.md).
`cargo build --workspace` and `cargo test` compile the memo into the program, though nothing there turns it on. A plain `cargo build` leaves it out.
