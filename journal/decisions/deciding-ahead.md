# Deciding a block before it is proposed

## The problem

Among 20,000 peers, rounds [outgrew 200 ms at about 2,400 appointments](../measurements/appointments-on-many-machines.md), and took 450 ms for 4,900 while nearly half of the cores were idle.

A round was one chain: a member that comes on duty applies the parent's delta, the proposal travels, the seat decides and syncs, its vote travels, a collector adds up, and the certificate travels.
Three hops, the sync and the pairings take about 150 ms across four sites. That left 50 ms for applying and deciding, which at 21 µs is 2,400 appointments.

## Roofline

Only part of that chain is a true dependency. A block needs its parent's state, which a new seat has one hop and one delta after the last round decided. It does not need the parent's votes.
So a round can take the longer of two chains: voting, at 150 ms, and *hop + apply + decide*. That leaves about 160 ms, or 7,600 appointments on one core, and more on several.

## The choice

- A payload's seal carries a **forecast**: the leader's VRF output, and the date that it expects to give. A seat decides on that as soon as it has the last round's state. The nonces come only with the proposal, and change only the header.
- A member that sits or leads in the next two rounds **applies its crewmate's delta as it arrives**, and not once the block is notarized.

Neither result is logged, served or voted on until a valid proposal, or a certificate, names exactly what it was made from. No rule or certified byte has changed.

These are the simulation's virtual times, from `--load --literal --pool 400 --crew 2 --machines 100 --mbit-s 5000 --scale 90 --liars 10 --lies SilentRelay,NoVote`, with one seed for each group of columns.
Its prices were raised for these runs, to 30 µs for deciding and 8 for applying, which is about what busy machines show. Each cell is the last 3 s of its rate: blocks, then p50 and p99 in ms.

| | 24,000 a second, 16 cores a machine | 20,000, 4 cores | 28,000, 4 cores |
| --- | --- | --- | --- |
| before | 7: 1,199, 1,569 | 12: 757, 1,034 | 5: 2,780, 5,218 |
| forecasts alone | 8: 1,017, 1,302 | 15: 617, 892 | 4: 3,304, 5,945 |
| **with early deltas** | 15: 603, 804 | 16: 575, 763 | 4: 2,824, 4,397 |
| and with fewer spare shreds, which was not kept | 15: 652, 864 | 16: 640, 939 | 5: 2,740, 4,873 |

**Where cores are the limit it gains nothing**: every row of the last column booked about 20,500 a second. Early deltas alone gained nothing either. With a pool of 300, prices of 18 and 4 µs and 30,000 a second,
the p50 was 647 ms before, 712 with early deltas alone, 568 with forecasts alone and 566 with both.

## What was turned down, by reasoning alone

| option | why not |
| --- | --- |
| Propose before the parent is notarized | The leader must first apply the delta, and the proposal must then travel, so it saves about one hop. It also changes agreement |
| Forecast no date, and assume the parent's plus 200 ms | That is wrong whenever rounds are late, which is when the gain matters |
| Always keep to the forecast date | Terms are judged by dates, so a dawdling leader's delay would be blamed on its successors. A date may now be a third of a round older than before, which is less than a review's threshold |
| Keep a committee for several rounds | No deltas would be on the path, but an attacker would have longer to aim |

## What it costs

- A wrong guess wastes one decision. A seat stopped deciding ahead while three of its last eight guesses were wrong, so a third of the leaders could turn the gain off. Since [leaders keep their dates](kept-dates.md), it takes five.
- A lying crewmate can have one false delta applied in each round that it is on duty, and one block decided on the result. The delta is at most 4 MB, and may change no enrolment. A test decides a block on every one-byte corruption of a delta's changes.
- The last VRF outputs before a draw seed the next pool. Shown early, they would tell the leaders before them what withholding a block would gain, so those rounds have no forecast.
- Every peer has at least two general workers, so that one block is decided while the next payload is checked.

## What was tried against it

**A false delta could make deciding 40 times slower.** A true block counts each holder's rows in a page once, but the decoder took 65,536 such counts, and every take in that page adds them up.
With 60,000 in a crewmate's delta, deciding 8,000 takes took 2.6 s and not 62 ms, in one run of a test build. Two such jobs would occupy both workers that check a small peer's next payloads.
The decoder now refuses a second count, so no false state has look-ups dearer than a true one's.

These held in tests:

- Nonces that are added late give the same block and delta, for empty blocks too, across draws and closing blocks.
- Members that rebuilt the index of pages from a snapshot, with other numbers of buckets, count the same rows and find the same pages crowded. That includes heights under 64 and those that wrap at 2³².

These held on reading the code:

| attack | why it fails |
| --- | --- |
| A true block's identity on other changes | `State::apply` makes the header afresh and compares it. A delta without outcomes is filtered before it is offered early |
| A forecast for a round that may not be filled | The proposal is judged before its guess is looked at |
| A second proposal for a round, while the first is being decided | The first is dropped only once its parent is below the tip, and agreement refuses a block at that height |
| Forged actions in a delta | Admission checks nothing of an action but its signatures, so a true block could carry the same values |
| An old date in a forecast | Only the proposal's date is voted on, under the same rules as before |
| Steering the next pool | No output is shown within six rounds of a draw |

Two small gains are left to liars. A leader may see the output that would draw a shard's keeper if it withheld its own block. Its odds are no better, but it need not withhold in vain.
And a guess that is still queued when its proposal comes keeps its lower priority, so it may wait for the checks of later payloads.
