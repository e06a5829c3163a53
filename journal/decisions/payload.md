# One coded payload a round ahead

This replaces the path in [batches](batches.md), whose last commit is c164668. The new one begins at fbef370.

## The problem

On 88 two-core machines the old path had a p99 over 2 s at 3,000 bookings a second, and collapsed a little above that. A round waited for its data: batches were
cut, sent to 200 seats, checked and acknowledged before the leader could propose, and several timers guessed how long that took. A batch that missed its round was sent to
200 seats again, so lateness made work. And since any member could leave batches at any seat, a broker with 1% of the stake could keep every booking out ([schemes](../testing/schemes.md)).

## What was chosen, and against what

| question | chosen | instead of | why |
| --- | --- | --- | --- |
| How a payload reaches the seats | Erasure-coded, by 32 to 200 relays | Every batcher sending to every seat | A skeleton with the same traffic and no logic held two-thirds of the rate or less that way, once the committee changed each round |
| When the leader seals | As late as its measured spreading time allows, and at most two rounds ahead | Always one round ahead | On one machine a payload spreads in 3 ms, and a whole round ahead would add 200 ms to every booking |
| Whom a short seat asks | Only the leader, who answers directly up to two payloads' worth and then uses other relays | Other seats in turn | No seat then keeps or serves shreds, and there is one budget. A leader that will not answer is skipped, as it would be for not proposing |
| Who checks a signature | Three slices, of which each member leaves one | A set of 133 that follows from each batch's id | Nothing can be ground, and each seat checks one large batch of signatures |
| Folds | A certificate of 67 Ed25519 signatures, good for 64 rounds | Witnesses in the payload | A witness can reach 60 MiB, and is several times the size of the bookings that it folds |
| | | One BLS signature | Each seat would do a pairing for each of up to 32 folds a block. 67 Ed25519 signatures are checked in less time than one pairing, at 4.4 KB a certificate |
| | | Signers of a block in the parent's window | A payload's validity would then depend on the state |
| A booking's bytes | Each signer and signature once, and LZ4 over the offers | A prefix code of our own | 97 to 113 bytes in blocks of 8,000, from 448. In blocks of 1,400 from 3,000 brokers few signatures are shared, and it is about 300 |
| The cap | The median of nine estimates, each a block's weight scaled to the time that a round should take | Steps up and a factor down, sampled only from payloads over half of the cap | Every block is a sample, and there is no second rule for when samples lapse |
| Whether the log is idle | A count in the header | What each member has heard | Members that disagreed timed out on an honest leader that was waiting for work |

**Tried and undone:** cutting a client's window once two batchers had said "busy". A third of the batchers could then throttle any client.

A hostile reading of the first version found no fault of safety, and 14 of liveness or cost. Eleven are mended. Of the rest, a leader that is always late still keeps its term,
fold certificates add nothing to a payload's weight, and a witness's size has no useful bound.

## The race

Both ran on the same 88 machines in four sites, with 3,000 peers, a pool of about 880 and a tenth of the stake lying. Each is one run, of 25 to 30 s a rate.

| offered | old path, 28f5b08: committed, p50, p99 | new path, 30faab4 | the skeleton's p99, with a pool of 400 and no logic |
| --- | --- | --- | --- |
| 1,000 | 937, 1.47 s, 2.9 s | 949, 0.96 s, 2.1 s | |
| 3,000 | 2,663, 1.78 s, 4.2 s | 2,794, 1.29 s, 2.6 s | 0.59 s |
| 5,000 | 1,823, 51 s, ∞. It sent 710 KB a commit | 4,357, 2.3 s, 8.3 s. It sent 146 KB | 0.66 s at 7,000, and 1.12 s at 10,000 |

So the new path carries about half as much again, and does not collapse. **It is far from the skeleton**, and [large-pools](../measurements/large-pools.md) says why.

On one machine with 12 cores it is no quicker. These are three runs each in turn, of 12 s, as p50 and p99 in ms.

| peers | offered | 28f5b08 | fbc73b7 |
| --- | --- | --- | --- |
| 4 | 100 | 130, 124, 126 and 224, 315, 220 | 130, 125, 125 and 226, 224, 228 |
| 16 | 100 | 132, 128, 131 and 228, 229, 225 | 133, 133, 135 and 231, 228, 233 |
| 4 | 31,000 | 672, 250, 239 and ∞, 420, 385 | 354, 311, 352 and 676, 561, 635 |
| 16 | 15,000 | 494, 289, 259 and ∞, 477, 379 | 311, 289, 303 and 569, 537, 463 |

The old path's first run had a busy host. In its other two, 4 peers at 31,000 were **about 90 ms quicker at the median** than the new. We think that is because a transaction now
has its signature checked by a batcher, then by a leader and then by the seats, one after another, but we did not measure that.
