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

`Action::Ready` is the one addition to version 1, and 882db9df cannot decode a block that has one. So for this upgrade the first consent ends the way
back for every peer. Hiding readiness in an old action, such as a change of address, would have avoided that at the price of a permanent oddity.

## Measured

Four real peers with 12-block epochs, on four shared cores, under 12 writers:

- They were killed 13 times, and resumed in place by 882db9df and this program in turn. Each start took 2.7 to 5.5 s.
- The switch then took 3.9 s from `upgrade ready`. None of 1,325 confirmed writes was lost, and `audit` replayed all 175 blocks.

With nine of ten idle peers ready, the log switched and the tenth peer followed within 41 s.

## What went wrong

- The fixture was to open on any free ports. Its certified rosters hold the peers' addresses, and a log cannot move all of its members at once.
  It has fixed ports below the range that `dev` uses, and tests take turns by listening on the first.
- A new genesis encoding changes every draw of the simulation, so a seed that once found a fault would have passed for no reason. Those seeds now run
  on version 1 as well.
- The fixture is 2.1 MB with gzip and 0.5 MB with xz, whose window spans the four peers' copies of the log.
