# Founding among rivals

## The problem

Someone has to assemble the genesis file, and could give himself more stake, or enrol a peer of his own under another's
name. A signature on a file that no one really reads would not stop that.

## No one assembles it

The same cards and flags always make the same genesis: cards are sorted, and its time is 0. So each broker makes its own
copy and signs that. The copies' signatures add up only if their identities are equal, which is the comparison that
people would otherwise have to make by eye. It also takes one exchange of files, where passing one copy round takes one for
each broker.

The signatures come after the part that the identity covers. A peer that is invited later has the identity from its code,
and never fetches them. A test federation needs none, since one person makes all its keys.

Reading a genesis file did not check that each voting key is possessed, which would let its maker forge votes. `inspect`,
`sign` and `accept` now do. A starting peer does not, since it costs a pairing for each key.

## The warning

The design's margin is 15% of stake. But the draw cuts the line of stake into 200 parts, so a broker's seats differ from
its share by at most two, and luck helps only a ring of many. So `found` uses a third with up to 20 brokers and 15% beyond
that, and warns if five or fewer hold as much. Those two counts are a judgement. Three or four equal firms are always warned.

## The passphrase

A root key with one is an `age` file, so it can be opened without this program. The library times the machine to choose
scrypt's cost, and refuses a file that would take much longer than that. We fixed the cost instead, or a key made on a fast
machine might not open on a slow one.

## A limit on uploads

All of a peer's links book their writes on one clock. Limiting only the bulk lane would have left out the answers to
reads, which are most of what a keeper sends. Limiting everything alike would make votes queue behind other links' bulk. So
a write of up to 1 KB is counted but never waits. There is no limit on downloads, since a seat that does not read is a dead one.
