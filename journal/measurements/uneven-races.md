# Why races for doors and pallets are uneven

## The problem

In `scripts/appointments`, 500 callers race for 240 places through four gateways, 125 through each. The aim is winners in two blocks, with even chances.
Winners fell in three or four blocks, and one broker often won several times as much as another. In a fair draw, the most wins are 1.2 times the fewest at the median, and over 1.5 times about once in a hundred.

The figures below come from the histories, split by race, broker and block. They are of debug builds, with four peers and the driver on six cores of a busy machine. Every history passed `check`.

## What it is not

| suspect | evidence |
| --- | --- |
| the driver's connections | it allows 2,250 calls at each gateway. All 500 calls began within 13 to 86 ms, and each broker's last call began within a few milliseconds of the others' |
| a batcher's share, a leader's cap, or room in a shard | the commonest split is 1 winner and then 239, and some single blocks had all 240 |
| a client's windows | by reading, they close only after a batcher says busy or an answer takes 500 ms. One gateway's 125 often commit in one block |
| the lottery | where all four brokers reach one block they share it evenly, as in 61, 54, 60 and 54 |

The lottery orders one block only, so a gateway that reaches an earlier block wins. Two things split the callers among blocks.

## A gateway with no lease starts a trip behind

This is the cause of the large differences. A gateway seals a load only under a [lease](../decisions/one-trip.md), which it keeps for an hour after its last booking. Without one it first proves freshness.
In the script, only the brokers that make the facilities have a lease when the first race begins.

| first race | wins by broker, with those that had a lease in bold | blocks with winners |
| --- | --- | --- |
| doors | **113**, **119**, 5, 3 | 4 |
| pallets | 1, 1, 118, **120** | 3 |
| doors, after a set-up of eleven facilities | 63, 63, 54, 60 | 3 |

Most callers of such a gateway were two trips behind. The first caller began a proof, and the others waited for the next proof, though the first gave the lease that they needed.
`Request::leased` has them wait for the proof that is under way. These are five races with each build, in which only the owner had a lease:

| | the owner's wins | the fewest wins | blocks with winners |
| --- | --- | --- | --- |
| waiting for a new proof | 125, 125, 123, 125, 125 | 25, 0, 1, 36, 2 | 4, 4, 4, 5, 5 |
| waiting for any lease | 69, 100, 125, 87, 125 | 52, 44, 28, 38, 2 | 3, 2, 5, 3, 5 |

## The second block after a quiet spell comes early

This is the cause of most third blocks. The races begin on an idle log, whose leader proposes as soon as one transaction comes. That block is backdated by 150 ms, as if its round were late.
So the next block is due 50 ms later, while the gateways are still reading, and the quickest gateway has that block to itself.

28e32d18 does not backdate a block that wakes an idle log. These are 40 races with each build, half for doors and half for pallets, leaving out each federation's first:

| | backdated | not backdated |
| --- | --- | --- |
| races whose first two winning blocks were under 100 ms apart | 19 | 2 |
| races with winners in three blocks; none had more | 9 | 4 |
| races in which the most wins were over 1.5 times the fewest; the worst ratio | 9; 88 | 3; 3.3 |
| the same ratio in the four first races | 1.1 to 1.3 | 1.4 to 4.1 |
| the last answer, as the median of each ten races | 530 to 707 ms | 666 to 758 ms |
| three plain writes in turn after a quiet spell, medians of 18 | 32, 50, 200 ms | 29, 200, 200 ms |

It was reverted. Whatever takes two trips on a quiet log would wait 150 ms longer, and that includes the booking of a gateway with no lease. A log that has other traffic gains nothing.

## Beside other bookings, two blocks are enough

These are release builds on four peers and six busy cores. Both kinds of race behave alike, and every history passed `check`.

| the log | races | with winners in 1, 2 and 3 blocks | last answer |
| --- | --- | --- | --- |
| idle | 6 | 0, 3, 3 | 0.6 to 1.0 s |
| with 30 other appointments a second | 16 | 7, 9, 0 | 0.5 to 0.7 s |

An idle log's race puts 760 transactions in the log: one for each winner, and two for each loser, whose second stores "taken" under its request key. So no winner needs a second attempt, more wishes or a shorter pause.
A race is uneven when a block closes while the gateways are still preparing its requests. A gateway that held its first transactions back for the others would only lose places to rivals, so the client was left as it is.

## What is left

- With leases, 31 of 40 races meet the aim of two blocks, and 31 are within 1.5 to 1. The script reports its worst race, which is usually its first.
- A gateway that has not booked for an hour is still one trip behind. Leases for all from start-up would cost 20,000 idle gateways over 400 proofs a second, until proofs of freshness are shared. [They now are](../decisions/shared-freshness.md).
- Callers now [share their reads](gateway-cpu.md) of the sealing keys and the page, and the worst race still took three blocks.
