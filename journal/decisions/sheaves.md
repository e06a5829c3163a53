# One signature for several bookings

## The problem

Without AVX-512 IFMA, signatures are 10 of the 15.6 µs that a seat spends on a booking, and a third of all the cores among 1,000 peers. Checking them at fewer than 133 seats
would need more than two-thirds to answer. So there had to be fewer signatures.

We had [turned this down](../measurements/speed.md) as flattering `bench`, since a broker books from 66 laptops. That argument was wrong for the peak. At 40,000 a second the busiest of 3,000 brokers
books thousands of times a second, which is a program behind one gateway, and not people.

## The options

| | |
| --- | --- |
| sign a list of ids, and keep its transactions together | Not built. The fewest bytes, but resending, turning back, receipts and the audit would all have to know of lists |
| **sign the root of a tree of up to eight ids, and give each transaction its path** (dad5fcb) | Each still stands alone. It costs up to 96 bytes, and a seat checks equal claims once |
| keep brokers' keys decoded | Not built. By arithmetic it saves an eighth of a signature, and nothing among 200,000 keys |

A key waits for company only if it has signed twice in the last 25 ms, and then for at most 25 ms. So a person never waits.

## The race

508a7fa and 1c67ebe ran in turn, three times each, for 25 s on 12 cores of an EPYC without IFMA. The host was busy in the first turn. Every history passed `check`.
The later commit also checked batches when a worker was free, which [was undone](leaders.md), and which changes little among so few peers.

| | | a peer's CPU, µs a commit | its bytes | the load's CPU | p99, ms |
| --- | --- | --- | --- | --- | --- |
| 4 peers at 31,000/s | alone | 61.4, 55.5, 55.3 | 460 to 518 | 170, 152, 150 | ∞, ∞, 799 |
| | in sheaves | 52.5, 50.9, 49.8 | 574 to 583 | 143, 137, 135 | 754, 446, 358 |
| 16 peers at 14,500/s | alone | 41.9, 39.6, 39.8 | 450 to 495 | 160, 150, 154 | 1,909, 1,106, 1,114 |
| | in sheaves | 37.8, 36.4, 35.2 | 560 to 567 | 146, 145, 142 | 1,024, 455, 418 |
| 16 peers at 100/s | alone | | | | 255, 238, 238 |
| | in sheaves | | | | 246, 234, 237 |

That is about a tenth of a peer's CPU for an eighth more bytes, in the archive too. The p99 falls by more only because those rates were at the edge.
In a later race on a quiet host, against an older commit, the saving ran from nothing to 12%.

**It did nothing for 1,000 peers**, which was the miss that we built it for. At 3,100 a second few of 1,000 brokers are busy enough. With IFMA we expect little gain, and did not measure it.
