# The main job, and its target

A broker books a dock slot: a verified read, a signed transaction, a verified receipt. **The number that matters
is the p99 of that wait, for bookings that succeed, at 40,000 transactions a second.** The target is 2 s on 20,000
peers in four sites, with a tenth of the stake lying. Below 1 s, the number becomes bookings per core.

It is counted so that it cannot flatter. Load is open-loop, so a slow store does not slow its own load. The clock
starts when a booking was due, and stops when its receipt has been verified. A booking that fails, or whose fate is
unknown, counts as infinitely slow. Every history is checked.

## What a user might pick instead

From the prototypes, with servers and load on 12 cores:

| system | highest rate at p99 <= 2 s | tolerates liars | proves its answers |
| --- | --- | --- | --- |
| etcd, 3 members, tuned | 10,000/s | no | no |
| CometBFT, 4 validators | 15,000 to 30,000/s | yes | not in that test |
| CometBFT, 16 validators | 2,500 to 7,000/s | yes | not in that test |
| CometBFT, 200 validators | none: 4.7 s at 50/s | yes | not in that test |

With sampled committees, the published figures are Algorand's 5,700/s at 2.8 s and Blockene's 1,045/s.

## What follows

Every booking goes to 200 seats, so a microsecond or a byte at a seat costs 200. At the peak, 25 µs at a seat is
200 cores, and 1 KB is 8 GB/s. Most of the other entries are about keeping work away from the seats, or about the
few places where a round waits.
