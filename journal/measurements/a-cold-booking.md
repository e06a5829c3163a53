# What a booking costs outside the seats

Among 20,000 peers each gateway books about once a second, at one of thousands of facilities. So bookings share nothing, and every cache is cold.
Each further appointment [cost gateways and keepers 9 ms](appointments-on-many-machines.md#the-next-bottlenecks), against a budget of 4. **That budget is still missed.**

## The roofline

This is c641dc02 under `scripts/gateways steady:60 --peers 64 --dev-flags='--voters 4 --shards 64 --keepers 3 --keys 2000000'`, on five cores of a busy Xeon. The figures are for the 60 peers outside the pool, and include their fixed costs.

| for each appointment | floor | measured |
| --- | --- | --- |
| the gateway's pairings | one, for the receipt | one, of 1.3 ms |
| keepers' and idle peers' pairings | one for each peer in 3 s, which is 0.45 ms here | 2.1 ms |
| all else on the runtime's threads: HTTP, links, proofs, sealing and the header file | 0.5 ms, in a busy gateway | 3 ms, with no function over 0.14 |
| all else on the node's, the keeper's and the disk's threads | | 1.3 ms |
| the gateway's wake-ups, in one trace | five: the request, two answers, the receipt and the sync | those, and two timers |
| proofs; peers' messages about rows | 2; 6, through a member | 2; 6.6 |

A booking already read at a header that its gateway had verified, and kept deeds and sealing keys. A member checks a forwarded proof by its hashes, with no pairing.
**We guessed** that large futures and allocation would show. The allocator and `memmove` took 0.4 ms of the 3.

## What each change gained

**Headers count expulsions.** A booking asks whether the facility's owner, or any holder in its way, has been expelled. The answers were kept only while the broker table was unchanged, which a new stake or witness ends.
Among 20,000 peers with churn, the registry took 8 messages and 18 KB for each appointment. Each answer came at a new height, so those questions were 15% of a gateway's time, mostly in pairings, and a further round trip.
Now a client that knows as many expelled brokers as the header counts asks nothing. Otherwise one proof shows them all, and the count shows that none is left out.
With 16 brokers and one change of stake among 316 requests, the registry's messages fell from 1.14 for each to 0.31, in one run each. The difference is one for each gateway and broker.

| option that lost | why |
| --- | --- |
| The header names the last block that expelled anyone | After one expulsion, every gateway would ask about each broker, and again after each restart |
| The header has a digest of the expelled | It takes 32 bytes and a new kind of answer. The count takes 5, and an ordinary proof of the registry |

**A keeper checks no newer header for a read at a height that it holds.** It used to open its newest feed for every read.
**A quiet link sets no timer to end its rest**, and neither does the client's outbox. The header file is read into one buffer, where it took eleven calls.

These are three alternate runs of the command above, and every history passed `check`. The machine's speed varied by a quarter, so the ratios say more than the times. The members and the receipts did the same work in all.

| | before | after |
| --- | --- | --- |
| ms outside the pool, for each appointment | 7.8 / 7.3 / 6.3 | 6.2 / 6.0 / 7.3 |
| those peers' cores, over the members' | 1.39 / 1.38 / 1.36 | 1.23 / 1.24 / 1.26 |
| the nodes' pairings for each of the gateways', which is the keepers' change alone | 1.64 / 1.53 / 1.59 | 1.25 / 1.12 / 1.21 |
| the runtime's time in the kernel, over its pairings' | 0.49 / 0.50 / 0.55 | 0.46 / 0.41 / 0.41 |

The keepers' gain shrinks as the load grows, since at the peak some read names nearly every height.
The later build also wrote the header file only for tips that were reported. **That was taken back**, since it left a pin unstored, so the last row overstates what stays.

## What is left

| option | gain, by arithmetic | why it was not built |
| --- | --- | --- |
| An idle peer takes headers only up to one that its gateway has verified | 0.4 ms at one booking a second, and half that at the peak | A backlog's entries are proved only against its newest header |
| A denser encoding of the runs that a proof passes | a seventh of the bytes about rows | Proofs are stored in receipts and blocks, so they would need two encodings |
| Keepers answer the gateway, and not its member | half of those bytes | It takes a handshake for each read |

A proof passes each unfolded run with 47 bytes and a filter, which is 3 to 5 KB. Only a commitment to all of a shard's unfolded keys together would remove that.
