# The archive

## The problem

A block's pieces are with the 200 peers who held its seats, and a shard's rows with 20 keepers. At 5% an hour, those seats have
too few pieces left after about a day. A peer that joins has no old headers either. So history has to move to peers who are
replaced as they go, at 2 GB an epoch, without the seats noticing.

The options below were compared by arithmetic, and only the chosen ones were built. [scale.md](../../docs/design/scale.md) has the sums.

## Vaults, and not a draw for each bundle

The design drew 200 archivists for each bundle. The log must record who they are, and 160,000 epochs a year would add 128 MB
to a registry that every new member of the pool is sent. Each bundle would also be repaired by itself. So bundles are filed in
as many vaults as there are shards, and vaults have the archivists. That is 10 MB however long the log is, and a hash an epoch.
The price is that a vault is lost whole, if it is lost at all.

That hash also answers a question that we had not seen at first. To prove that an old header is on the log takes subtrees
from a dozen other old headers, which are in other vaults. The registry at the tip names every closing root, so one excerpt does.

## A place stays with its broker

If each vacant place were drawn afresh by stake, liars who never leave would gain at every repair, and end with them all.
So a place is tied to one point on the line of stake, and only the peer is drawn. A test has one broker of five stay while
the others lose most of their peers, and it still has its 40 places.

## Couriers

| how a place gets its piece of a 2 MB block | traffic for a new block, with 10% of seats silent | to repair 30 places |
| --- | --- | --- |
| from the seat with that number, or else by rebuilding | 8 MB, and 40 MB for the silent | 60 MB |
| **one courier rebuilds, and sends each place its piece** | 10 MB, and about 4 MB for the silent | 3.2 MB |

Repair is over 98% of what the archive moves, so the second column decides it. It also leaves one way to fill a place, for a new
epoch, a snapshot, a repair and a damaged disk alike. Waiting for 30 weak places is what lets couriers share the work, and it
is also how short absences are waited out: there is no timer for that.

## Attestations are plain transactions

We had meant to add the archivists' signatures up, as votes are. But one BLS check is 1.1 ms (the prototypes), and 200 Ed25519
checks in a batch are about the same. A kiosk has no BLS key, and someone would have to collect. So each post sends one
transaction, which covers all its places and, being a count, all its epochs.

## Who checks a snapshot

A block's header commits to its pieces. Nothing commits to a snapshot's, and its keeper may lie.

| | |
| --- | --- |
| put the chunks in blocks | one kind of bundle, but 50 GB a shard through the seats |
| every archivist rebuilds and checks it | 50 GB a shard again |
| each checks a sample | one bad chunk loses rows, and those who found it could not stop the rest from attesting |
| **a panel of 20 places checks all of it, and 11 must agree** | 5 GB; liars with 15% hold a panel once in 26,000 |

That was wrong: a vault has only ten panels, and liars can wait for theirs. [Every archivist now checks it](../bugs/archive/unchecked-snapshots.md).

## Audits

A panel asks each holder for a stripe, and the log counts who failed. A proof that the seats could check would put 8 MB an
audit into blocks, and a cheat could rebuild its piece in time all the same. Neither way proves storage. At first one failed
audit made a place weak. In a federation of four, a peer that restarted at the wrong moment would have lost its 50 places for
good, so now it takes two running.

## Mending old pieces

The first version, which was never committed, stopped mending a seat's own pieces once their epoch was safe. That is sound, but the simulation holds
honest seats to having every block, and we did not want to weaken that. So they are mended until they are pruned, and
[from the archive](../bugs/membership/mending-without-seats.md) if their seats do not answer.

## Handing on, and going on after a loss

[The simulation](../testing/simulation.md#with-churn) lost an epoch by revoking a peer with half of the stake. Its address left the registry with
its entry, and its post was dropped at once. The vault now keeps the address for as long as the post is needed (5c9f77e). To keep a dead
entry would have touched everything that asks whether a peer is enrolled. To repair at each revocation, without waiting for 30 places,
would cost up to 20 times the traffic.

A post held its vault's epochs from the first on, so after that loss no heir could take any. The log could write a lost epoch off, but then
a long partition could make it free one that was only out of reach. Instead a post says which stretches it holds, up to four. Heirs try
each missing epoch for 10 s, take new ones first meanwhile, and never stop asking. Reading the rules with a loss in mind showed another
trap: every honest heir would be blamed for lacking the epoch, and shunned, while a liar could claim it. The liars would have ended with
the whole vault. Now no one is blamed for what fewer than 116 places hold.

A shard's keepers are now asked for its snapshot in turn (125a303). By lot, the one who had just withheld it could be asked again, with four times as long.

## Five seconds for one epoch

A test allows the archive under 5 s to catch up once the work stops, and on b90087a it took exactly that. We expected the lying courier, which
the test is named for, or the new pacing. It was neither. On 7149325, where the test passes, 60 seeds of its plan gave 3.5 s or more in at least 40, and 5 s or more in three.

A peer that has reported waits four blocks before it reads its vault again, to see whether the report was saved. Until then it did not see a new epoch
either, and an idle log makes one block a second. Now a call is taken up at once, and only saying a thing *again* waits (294b822). Of 100 seeds, 99 then took
0.5 s at most, and one 1.5 s.

## New epochs do not wait for old ones

On 7149325, eight of seeds 10,001 to 10,400 failed. We had put that down to heirs, who began with the oldest epoch. That explains at most one: in the other seven,
imported rows still had no snapshot after 6,000 blocks, and no heir had been drawn. So there were two faults, and curing the second would have hidden the first,
since it was the wait for a snapshot that made the archives long. A plan can now put off its churn, and a test has 500 epochs handed on amid faults.

The handover was slow for three reasons. A vault filled one bundle at a time, and each cost several waits, of up to 4.5 s for couriers who were busy with another epoch. A peer that
restarted looked at all that it had, from the first, before it took anything more. And eight vaults with a backlog kept a ninth from being looked at.

| | |
| --- | --- |
| take the newest first, and change nothing else | a new epoch still waits behind a snapshot, and the backlog is no quicker. Not built |
| one question and one parcel for many epochs | the fewest messages, but a second way to fill a place. It saves nothing once an epoch is over a stripe. Not built |
| **a queue for each kind of bundle, and several small ones at once** | no new message (bb6abc4) |

The rules for what is safe and for who is let go are as they were. A post's record now has up to 16 stretches, not four, and past that loses the shortest. It used to lose the oldest,
which was most of what it held. With the archivist of 294b822, six seeds of the test's plan all gave up on the handover after 900 s. With the new one ten of ten passed, and
the archive was never more than nine epochs of two blocks behind. So did 37 random plans with churn, given 500 epochs first.

## A withheld snapshot

The log gave a keeper two heartbeats' lives, which in those seeds is 510 epochs, because it cannot tell a liar from a large shard. A shorter first try would waste
every large shard's first snapshot, as happened below. But the archivists can tell: a large snapshot keeps coming, and a withheld one does not. So each tells the log after 30 s of nothing,
and at 67 places, which liars alone cannot have, the next keeper is asked (8aec2c8). With that all 400 seeds passed, and 29 snapshots were given up in them.

One test showed that a snapshot had been withheld by running for longer than the log's patience, which it now need not. It counts the snapshots that were given up instead.

## A revoked peer that was never replaced

On 4024b4d the test of lost epochs failed, and so did five of 48 seeds of its plan. The archivist had just been reworked, but it was not at fault: every living holder had
all that could be had. The test revokes two peers of ten, with some 20 places each. In those five a founder that had been revoked earlier still had its 20, so the first
revocation set off a repair, and the second peer was left with 20 to 23. That is under 30, and they stayed with it for good.

So the rule did what the documents said, and the test had asked for more without our noticing. We kept the test and changed the rule, since it was a poor one for ten peers. A revoked
peer is not coming back, and it can hand on its pieces only while it is left running. Yet no one would ask it to until a second peer went, perhaps months later.

| | |
| --- | --- |
| replace every revoked peer at once | at full scale a whole vault is read for one place. [Built later](../testing/documents.md#two-promises-that-are-not-met) |
| repair at 10 revoked places | up to three times as many repairs at full scale, and a peer with fewer is still never replaced. Not built |
| **replace it at once if the vault has 20 archivists or fewer** | they have ten places each on average, and a large federation pays nothing |

All 48 seeds then passed, and with only that rule turned off the same five failed. Absences are waited out as before. On 0713448, seeds 1 to 600 and 10,001 to 10,400
passed too, leaving out two with 300 peers. That was all in the simulation.

## Where mending ends

A restarted peer must check its disk up to the last block of its earlier life, and it guessed which that was from three clocks. A peer whose clock is behind, and that is shown one old
header a second, got it wrong on 20 seeds of 20. No sum of times can be right, since that looks exactly like a log that is moving. But a seat already proves that a block is new, by
its heartbeat. Now every peer that has been present sends one when it starts, and mends up to that block. It costs a peer outside the pool one transaction.

The same block bounds a report that was on its way when the disk was lost: it must be saved within the window after it. Until then a peer is mending while it lacks anything that
it could have reported. The price is that an heir who restarts says so for up to 64 blocks. Both faults are staged as ordeals, and each failed on 20 seeds of 20 before.

## What was run

All on one 32-core Intel Xeon (Emerald Rapids) VM, with a load average of 300 to 600 from other work.

- `scripts/destroy 25 --keys 100000`, under 100 bookings a second. It destroyed the five keepers of a shard, and then a fifth of
  the peers four times, which left none of the first. Each repair took 21 to 36 s, with epochs of 10 blocks. None of 15,709
  commits was lost, no operation failed, and `audit` passed from block 1 to 722. An earlier run failed at the last blow: a new
  client asked its contacts once, and then only dead founders. The client now goes on asking.
- The simulation's first 300 seeds passed. Each now ends by waiting for the archive, cutting the power, and rebuilding every
  archived block from honest archivists' disks alone. No liar there claims pieces that it lacks.
- A snapshot of 2 million rows **never finished** with epochs of 25 blocks. Its keeper took about 70 s to write it, syncing each
  chunk, and the log gave up on it at 256 blocks and asked another. Each lapse now makes the next try four times as long, and
  chunks are synced 16 at a time. Run again, the first try lapsed and the second was safe after about 75 s.
- In that run a peer with 32 workers grew to 490 MB while it inspected the snapshot, though it held one stripe at a time. Each
  worker that had had a stripe kept the memory. With one thread for the archivist's jobs, a peer that made, filled and inspected
  a snapshot of a million rows peaked at 174 MB, from 72 MB. That is still far more than a stripe, and we have not found why.
- Pruning has run only in the simulation, for 3,200 blocks. `torture` passed with 10 peers, one of them lying, and epochs of 10.
- Eight peers at 3,000 bookings a second, with no epoch's end and then with one every 50 blocks, sent 452 and 607 bytes a
  commit each, and took 66 and 79 µs. That includes what epochs cost anyway. The machine was too busy for either run to keep up,
  so we do not know what the archive does to the p99. The four coded copies are a fixed cost, which more peers share.

Later, in release builds on the same machine:

- The same `scripts/destroy` passed at 40af7e8 and at 45d2abe, with 11,681 and 13,704 commits, and no operation failed.
  Each repair took 18 to 22 s. `scripts/destroy 30 --keys 200000 --liars 17` passed at 8fecbb1, with repairs of 23 to 47 s.
- Twenty peers committed 86,020 bookings, and their archives then held 103 MB: 300 bytes a booking, four times over. We tried to
  measure a repair's traffic in that run, and could not tell it from the 5 MB/s that they sent before it. With epochs of 20
  blocks, that is about what the audits should cost.

With the changes above, `scripts/destroy 30 --keys 200000 --liars 17` **failed** once, just before b754483, at its first blow. Nothing was lost, but one newcomer could not
join: none of the four contacts in its invitation gave it the genesis file, with six peers just dead and five lying. A code now names eight. At 1817a18 the
script passed: all keepers of a shard, and then a fifth of the peers four times, with repairs of 24 to 52 s. None of 23,530 commits was lost, no operation
failed, and `audit` passed from block 1 to 1,190.

With the code of 515ebef, on a machine with a load average of 50 to 95:

- Seeds 1 to 4,000 and 10,001 to 11,200 passed, leaving out 14 of those with 300 peers. The longest wait for the archive was 17 s. Seed 2200 waited 36 s for the log to move, and we did not look into that.
- `scripts/destroy 30 --keys 200000 --liars 17` **failed** at its third blow: the log stood still for eight minutes, until we stopped it. The archive was whole. The six dead and the five liars
  had 75 seats between them, so every block needed some liars' votes. A fifth dead and a sixth lying is more than is promised, and the earlier passes can have owed something to luck. We did not run it again.
- Without `--liars` it passed, with repairs of 19 to 24 s. None of 11,684 commits was lost, no operation failed, and `audit` passed from block 1 to 733.

On 10a503b, `scripts/destroy 30 --keys 200000` passed, with repairs of 20 to 38 s. None of 15,700 commits was lost, no operation failed, and `audit` passed from block 1 to 839.

## What it does not do

- A lost shard is rebuilt from whole blocks, which takes hours at full scale.
- An epoch's contents go in one message, so epochs of over about 100,000 blocks cannot be archived.
- If an epoch is lost before it is ever safe, later ones are still spread over the archivists, but none counts as archived, and so seats drop nothing.
- A recovered federation starts an archive of its own, and does not serve the old one.
- A keeper that never makes its snapshot, or drips it, is passed over only when the log's patience runs out.
- Several small bundles at once has not been timed on real disks. With epochs of 1,000 blocks it is four more at most.
- A new peer that lacks the header which a snapshot names cannot inspect it.
