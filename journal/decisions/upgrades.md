# Upgrades

## The problem

Release 882db9df had a version number for each file and for its links, and none for its rules. Any change of rule raised the genesis file's
version, so a federation had to export its rows and be founded again. That loses history and receipts, and needs every firm to stop at once.

Its header, roster, registry and genesis have no version field, and all four are hashed into the log. They are also nested in journals,
archive pieces, receipts and exports, where a decoder does not know which log it is reading.

## Telling the encodings apart

| option | cost | verdict |
| --- | --- | --- |
| Migrate each folder when it is first opened | Certified hashes cannot be migrated. A rewritten journal looks like a restored one, on every peer at once, and no one would vote | no |
| Pass the version to each decoder | Borsh gives a decoder only a reader, and one receipt can hold headers of both versions | no |
| A second set of types | Every holder of a header becomes an enum | no |
| A marker that version 1 cannot produce, before the new fields | 17 bytes on a header or a roster, and 9 on a peer's entry | chosen |

`extended!` writes the marker only when a new field is set, so version 1's bytes and roots follow from the same code. The marker is eight bytes
because a header starts with its height, whose low bytes take every value.

Votes keep their encoding and their tag. A vote names an epoch, which has one version, and a block's id covers the header's version.
A new tag would have separated nothing.

## Where the version lives

The registry holds it, and the draw copies it to the roster, from which the header takes it. A pool is drawn from the registry that closed the epoch
before the last, so the switch is fixed in a closing block and begins one epoch later. No member needs to be told anything that it cannot derive.

Readiness is a field of the peer's entry. A list in the registry's head would be sent with every excerpt. An index of the present peers by readiness
answers "is anyone ready?" and "is everyone?" without a scan. Stake is added up once an epoch, and only during an upgrade.

Marking unready peers as gone would have reused more code, but would also have moved their shards. They count as absent in the draw only.

## Readiness under version 1

At first `Action::Ready` was allowed in version 1's blocks. 882db9df cannot decode it, so one stranger's refused action ended the way back for every operator.

| option | verdict |
| --- | --- |
| Batchers turn back strangers | One rogue peer or leader still ends it |
| Seats vote for a `Ready` only with their own operator's consent | Ready leaders lose their rounds until two-thirds consent |
| An old action that version 1 refuses | It leaves nothing in the state, so no block can count it |
| A heartbeat whose epoch and read height disagree | It is accepted only at some heights, up to two epochs later |
| A `Move` to another spelling of the same address | chosen |

Both programs decide that move alike. They first differ when a closing block finds nine-tenths ready, or when all are. The old program moves its peer back by itself.
The cost is two moves for each peer, once. A direct address gets three zeros before its port. A relay's port must not: a caller has one endpoint for each spelling of a relay, all
under one key, and by reading the second would displace the first. So an address behind relays gets a last comma, and callers skip the empty name.

## Forcing and postponing

Nine-tenths gives one founder of four a veto. A resolution now waives it. Two-thirds of the draw's stake was the first guess at what must still hold, and is too little:
two ready brokers of three have that, the floor keeps the third in up to 67 seats, and its old program casts no vote. A forced switch therefore uses the test that a retirement uses,
on the line as it would be after the switch.

Version 1 cannot carry either resolution, for the reason that it cannot carry `Ready`. A namespace with a special name could have stood for one. It was not needed: two-thirds can
set the holdout's stake to 0 and give it back later, and over a tenth can wait by not getting ready.

## Showing who is not ready

Only the pool holds the registry, and of 20,000 peers most are not in it.

| option | cost | verdict |
| --- | --- | --- |
| A member's unproved count | A liar chooses what operators see | no |
| A proof of every peer's row | Megabytes for each look | only for `peers --all` |
| The count in the registry's head | Up to 170 bytes on every registry proof, for as long as one liar says that it is ready | no |
| The closing block's count, in a column of its own | It is up to an epoch old | chosen. Members count afresh |

The closing block made that count already, and only during an upgrade. Version 1's registry cannot record it.

## Rehearsing the next upgrade

A second build of the workspace, as the next release, would cost CI minutes. The tests' build instead plays that release when an environment variable says so.
That needs both a feature that only the fixtures turn on and debug assertions, so not even `cargo build --release --workspace` has it.
It freezes a folder from its switch on, and gives every message among seats a tag that this release cannot decode.

Writing it found that links agreed on a version and then threw it away, so no release could have changed a message without a stop. `Links::version_with` now tells.
Both releases are one executable, so the rehearsal cannot show that a real next release reads this one's files. A stored fixture must, as for version 1.

In one run on three shared cores, ten of eleven peers were replaced in turn, and the log switched, while ten gateways raced for each of 179 slots. Each slot was booked once.

## Measured

Four real peers with 12-block epochs, on four shared cores, under 12 writers:

- They were killed 13 times, and resumed in place by 882db9df and this program in turn. Each start took 2.7 to 5.5 s.
- The switch then took 3.9 s from `upgrade ready`. None of 1,325 confirmed writes was lost, and `audit` replayed all 175 blocks.

The outside check's `freight-upgrade` (seed 177, eight peers that began on 882db9df) found no violation after the registry gained its columns for governance.

With nine of ten idle peers ready, the log switched and the tenth peer followed within 41 s.

## What went wrong

- The fixture was to open on any free ports. Its certified rosters hold the peers' addresses, and a log cannot move all of its members at once.
  It has fixed ports below the range that `dev` uses, and tests take turns by listening on the first.
- A new genesis encoding changes every draw of the simulation, so a seed that once found a fault would have passed for no reason. Those seeds now run
  on version 1 as well.
- The fixture is 2.1 MB with gzip and 0.5 MB with xz, whose window spans the four peers' copies of the log.

## What was tried against it

What broke, besides [readiness](#readiness-under-version-1):

- Nothing refused a roster of an unknown version, so this program would have decided version 3's blocks by version 2's rules. Certificates of such a pool now fail
  in the one function that checks them, the seat takes no duty, and the client halts as it does on a fork. A restarted client at first blamed a stall, since no header made it fetch that roster.
- This program's `status` failed with "missing field" against a running peer of 882db9df, which is the state just after the program is replaced.
- One ready broker of four switched the log once the other three had said that they were leaving, though the floor kept them in their seats. Liars who keep heartbeats out could do the same,
  and so could a marked address in an old log. The ready must now also have two-thirds of the stake in the draw. Nine-tenths of that stake would have given one dead broker of four a veto.

What held, on real peers with eight writers:

- Four peers were killed together 12 times, and resumed by 882db9df and this program in turn. Each `fdatasync` was slowed by 120 ms just before the kill, and a recovery of a copy
  showed a notarized, uncertified last block in 9 of the 12, four of them 882db9df's. From the fourth kill on, three peers were ready. 882db9df's `audit` replayed all 466 blocks,
  and its `verify` took this program's receipt. None of 3,616 confirmed bookings was lost by the end of the switch.
- 882db9df resumed a recovery that this program had drafted. It refuses this program's exports, which have a new format.
- Ten peers, with one liar and one that was killed and never told to be ready, switched in 14 s. The sleeper served under version 2 a second after it started.

In the ledger, a recovery at each height from before the switch is fixed until after it ends on version 2 with every voter.
The registry to draw from is never missing: it is set in an epoch's first block, and the draw is no earlier.
A peer that takes its mark off and puts it on in every block does not undo a switch that is fixed, or cost another peer its seats.
