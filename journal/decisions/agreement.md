# Agreement

## The problem

The committee changes every round. Most BFT protocols argue safety by intersecting a quorum of one round with a quorum
of a later one, and two committees drawn from a pool of 1,000 need not intersect at all.

| option | why not, or why |
| --- | --- |
| Tendermint, HotStuff | Their locks carry from round to round, so the set must be fixed for a height. The Rust engines (commonware, Malachite, hotstuff_rs) all fix it. In the prototypes, CometBFT with 200 validators sent 484,831 messages a block |
| a committee fixed for the epoch | It would allow those engines. It also gives an attacker minutes in which to find 67 seats |
| **Simplex** | Each intersection lies inside one round: notarize against notarize, and certify against skip |

So the core is our own. `agreement.rs` is under 150 lines, has no clock and no signatures, and is what the model check
drives. Everything about *when* to vote is elsewhere, and cannot affect safety.

## The leader proposes inputs, not a header

The first design had the leader decide the block, code it, and propose the header, which the seats then checked by
doing the same work again. That puts two executions in a row on the path of every booking.

Deciding a block is deterministic, so the header adds no information. A proposal now names only the parent, the
batches, the time and the lot. The leader and the seats decide it at the same moment, and each votes for the root that
it derived. A collector counts votes by root, and needs no block.

It also removes two ways to lie. A leader cannot propose wrong outcomes or badly coded pieces, because it proposes
neither. What is left is a seat that votes for a wrong root, which is one lost vote. This was chosen by argument, and the
other way was never built.

## Three collectors

All-to-all voting is 80,000 messages a block. With collectors it is 200 votes to each, twice, and two certificates out
to a pool of 1,000. If a tenth of the collectors are silent, two leave 1 round in 100 waiting for a timeout, which is
exactly the p99. Three leave 1 in 1,000, but if each told the whole pool, that would be 7,200 messages.

So only those who wait for a certificate hear it from all three: this round's seats, the next round's, and the
gatherers. The rest of the pool hears from one, and catches up from the next certificate if that one is silent. By
arithmetic that is about 4,400 messages a block, however large the network.

## Every height has a sealed header

A block can be saved by a descendant's certificate. Rather than make every reader handle chains of blocks, each height
gets one self-contained proof: the header, the log's frontier before it, its own votes and, if need be, the
descendant's votes with a consistency proof.

The frontier costs about 600 bytes a header, and pays for itself twice. It is a consistency proof from the height
before, so a client that keeps up needs no other. And any complete subtree of the log can be read from the header of
its last leaf, so no peer stores the log's inner hashes.
