# A flood doubled any load

**How it showed.** `one_brokers_flood_neither_keeps_out_nor_long_delays_a_heavier_load_of_literal_bookings` had a p99 of 3.3 to 5.1 s from one merge to the next, against a limit of 5 s.

**The cause.** One broker could always have as much of a payload as all the others. So a flood made two-thirds of capacity an overload, and grew with the others' backlog as that drained. Leaders sealed with 1 to 2 MiB unchecked.

**The fix.** What a leader leaves unchecked comes out of that broker's part, down to twice the next broker's. These are simulated p99s in ms, for the 5 s after the heavier load, on seeds 1 to 5 unless fewer are named.

| | p99 |
| --- | --- |
| before | 2,919 to 4,970 |
| clients ignore the gate, seed 1 | 4,340, against 3,331. **Our wrong guess** was that the gate held the backlog |
| a leader checks each batcher's brokers in turn | 2,201 to 4,170 |
| one broker never has over twice the next, seed 1 | 909. Dropped, since by reading it throttles a large honest broker below capacity |
| the unchecked weight is deducted, down to the next broker's | 958 to 1,464 |
| **the same, down to twice the next broker's** | 1,023 to 1,634. Brokers of about the same size are never throttled |
| checking in turn, deducting, and charging what a batcher refuses to the broker's quota, seeds 3 to 5 | 532 to 1,093. Dropped, since by reading a forger could spend a throttled broker's quota |

**Tests.** That one, and `what_a_leader_had_no_time_to_check_comes_out_of_a_floods_share_and_no_equal_brokers`.

**What is left.** During the heavier load the p99 is 1.9 to 2.9 s, where it was 4.3 to 5.7. At a quarter of capacity nothing was gained, and twice the usual is still missed now and then.
By reading, a lying batcher can leave its own share unchecked, and so take that much from a broker that is over twice the next.
