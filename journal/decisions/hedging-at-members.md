# A lying, silent or cold keeper

## The problem

Among 3,000 peers on 88 machines, at 200 appointments a second and with the log at full pace, every second's p99 was 2 to 3 s. A tenth of the first keepers lied, and a booking read five shards.
The 389 members each [forwarded](forwarded-reads.md) a given shard's reads so seldom that they made 1,300 to 3,500 handshakes a second, and never learned who lied: they checked no proof.
A false answer cost the client a second trip through another member. Silence cost the client's timer, or the member's 2.5 s when the client's retry budget was empty.

**The floor** for a forwarded read is two round trips, about 60 ms on average and 140 at worst between the four sites. A bad keeper should add no more than one.

## The options

| option | why, or why not |
| --- | --- |
| The client asks two or three members at once | Not built. Each try is a cold link, so it multiplies the handshakes |
| Route each shard through a few members that keep its links warm | Not built. It needs an eighth of the links or fewer, but adds a hop through an arbitrary member, and a fifth of those were saturated and a tenth lying |
| Route through the crew that already feeds the keeper | Not built. It needs no new link, and has the same fault |
| Probe keepers in the background | Not built. A liar can answer the probes, and 400,000 of them in each epoch are not free |
| **The member checks answers, hedges, and dials ahead** | Chosen. A read then depends on one member, which its client has picked |

The member's check takes 30 to 65 µs, and only chooses among keepers. A forwarded read no longer leaves out runs that the client knows, since the member could not check such a proof.
A member with under 20 reads a second asks two keepers at once, so a bad one costs nothing. A busier member waits for 40 ms and 1.5 times the usual answer, and pays for each hedge with four answers.
Only the first two keepers are dialled ahead. That is 2,048 links for a member among 20,000 peers, and by arithmetic 4,000 handshakes a second in all, off the bookings' path.

## Results

240 peers, 72 voters with crews of one, 1,024 shards of four keepers, a tenth lying and four sites took 80 appointments a second. Meanwhile 1,200 keys in random folders were read through random gateways.
Both builds have [one round of reads](one-round-of-reads.md). The machine's load average was about 150, so the log's pace differed between runs, and the bookings' waits prove less than the reads' do. Every history passed `check`.
Cells have two runs, after 10 s and 22 s of load.

| | the client retries | the member hedges and dials ahead |
| --- | --- | --- |
| a read's p50, ms | 197 / 209 | 131 / 126 |
| its p90 | 412 / 436 | 233 / 221 |
| its p99 | 735 / 728 | 341 / 349 |
| a booking's p99 | 2,552 / 2,521 | 1,628 / 1,368 |
| blocks a second | 3.2 / 2.9 | 3.7 / 4.3 |
| handshakes for each appointment | 2.6 / 2.2 | 4.0, while still dialling / 0.15 |
| messages about rows for each, with those reads | 12.5 / 12.6 | 19.1 / 18.4 |

The three parts were timed only together. The last row is the price of asking two keepers, which a busy member does not pay.

## What is left

- A lying member still costs its client a retry.
- A member cannot check an answer of a height above its own tip, and passes it on. A keeper that claims such a height costs the client a retry, as every false answer did before.
- A member of the next pool can dial only once it has the registry, so its links to second keepers may come after its epoch has begun.
- A busy log has members dial ahead even if all of its clients read directly.
