# Rogue brokers

A hostile reading of 28f5b08 found four ways in which one small broker, breaking no rule, could harm everyone. Each has a test in
`crates/protocol/tests/rogue.rs`. The figures are from those tests, in the dev profile.

| attack | on 28f5b08 | now |
| --- | --- | --- |
| 3 of 300 brokers are the only ones whose heartbeats get in | 150 seats, and two roots certified at one height | 3 seats |
| 32,340 changes of keys, and then a full window | a message of 67.6 MB, which links drop | none over 3.2 MB |
| a true header, with 5 MB of unsigned actions as its delta | 3.8 s | 14 ms |
| one long key deleted again and again in another's shard | 635 of 1,000 of its writes refused | none |

## Why the earlier tests missed them

The simulation's liars spoil or withhold honest messages, and never plan: none of them floods, or saves up state over 2,000 blocks. Its random
plans also make heartbeats outlast the run, so no one ever lapsed among liars. The ledger's tests asked whether a false input was *refused*, and
never what refusing it cost. The test of the rule of a quarter had five brokers and asked about one at a time, so it could not show three adding
up. Each bound was tested alone: the window under its cap, and peers in parts, but never the message that held both. And the only test of a
full shard had one writer.

## Three brokers become a quorum

The draw now also spans two-thirds of the stake, so a censor's share grows by half at most. With no lapses at all it could not grow, but a
third of the laptops asleep would stop the log. The floor moves that point to about 65% present with a tenth lying, and `status` warns at 80%.

Members that are kept though absent used to be barred from leading. That gave a censor every round, so now they lead, and are benched like anyone else when they fail.
They come last among collectors and not never, since otherwise censors who were the only ones present could withhold every certificate.

The share that is present is written in the roster, which every peer has and the draw works out anyway. It is up to two epochs old.
Keeping it in the registry's head would be fresher, at the cost of a count that each change of presence, stake or keys must maintain.

A recovery made only those who gave salvages present, which was a way round the floor. `Genesis::new` now refuses one with under two-thirds, so those who accept
it check that too. A broker whose voters are all dropped is not counted, as in the floor: dropping them needs the same signatures as removing it.

The floor failed one simulation, rightly. It destroyed 10 of 20 brokers in three blows, and waited after each for all the dead to leave the pool, which is just what a censor
wants. Now the survivors take away the dead's stake by a resolution between blows, as the runbook advises. That comes only after the archive has been repaired
and the dead have lapsed out of the pool by themselves, so every wait and every check is as it was.

## A state too large to send

Only peers and vaults travelled in parts. Now all seven columns do, and so do the window and the registry that is frozen for the draw, whose difference from today's had no
bound either. The first message is checked whole against the header before any part is asked for. Before, only its registry's root was, so a liar could waste a whole transfer.

One block of the window a message would take 64 round trips, while the log moves on by five blocks a second. So a part has as many whole blocks as
make 2 MB, and a small federation still needs one message. They go oldest first, and members keep 32 blocks' marks beyond the window for that.

**Replaced keys are rationed, and not forgotten.** The plan was to forget them after 64 blocks. But a client checks a landmark by the broker table of
the header that it trusts, and that table is rebuilt from these records. If they were forgotten, a broker that changed its key in every block would
strand every invitation and every sleeping client older than 13 s. So an order that changes nothing leaves no record, and real changes are limited to eight
running and then one in 64 landmarks: 260 KB a year for a broker that tries, by arithmetic. A revoked *peer* leaves nothing behind.

One row still grows with age: a vault has 32 bytes for each of its epochs, which is 5 KB a year with 1,024 shards.

## A false delta

The header commits to the delta's hash, for 32 bytes more. Signing each action in it would have cost every member the checks that deltas exist to spare.

## Another broker's shard

Charging a key once a block, as its run does, passes the test, and mends nothing: 1,140 *distinct* long keys, 230 KB, still weigh as much as a shard takes in a block, and eight
such blocks use up its cuts. So room is shared.

| option | |
| --- | --- |
| a fixed part of each shard for each broker | A transaction of 1,000 long keys needs nearly all of it |
| equal shares as caps | Two such transactions would both be refused, for ever |
| **set aside what the small askers want, and let the large race for the rest** | chosen |

Which choice of an offer commits is not known beforehand, so shares are worked out from all choices. That is done only if the block does not fit
without shares, and it is then judged a second time. Across blocks, what one broker may take halves with each cut that waits beyond two. A flood then leaves
another's 20 writes a block untouched through 64 blocks with no fold at all.

The first version counted a broker as served even when nothing was set aside for it, so the largest asker was left alone with the whole room, and always won.

## Their relatives

| where | fault | now |
| --- | --- | --- |
| deciding | Of two good folds of a shard the later in the block won, so a short one could displace a long one | the furthest wins |
| registry | `Move` weighs as two bookings, and rewrote the row of each of its peer's shards every time | one a block, and none to the same address |
| registry | `Filled` could name any shards, which were then looked at first | only those that were being filled |
| registry | Any peer's report had a whole vault copied before it was found to have no part in it | that is checked first |
| keeper | A stranger's unasked answers could take all 16 places for early feeds, by having low keys | only members' feeds wait |
| archive | Anyone could fill the room in which couriers' parcels wait | whoever takes up most gives way |

Left as they are: strangers can use up the room for questions that wait at a keeper; and a
stranger with many keys can still crowd parcels out, after which archivists rebuild stripes for themselves.
