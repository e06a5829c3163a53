# One broker's flood had the others' bookings refused

**How it showed.** In a new story of `one_brokers_flood_neither_keeps_out_nor_long_delays_a_heavier_load`, up to 10% of the honest brokers' bookings were refused.

**The cause.** A flood makes rounds long and leaves every batcher a queue, so each batcher cuts what it sends to as little as 32 KiB a payload, and what it queues to three times that. The flood's own backlog kept the queue far over that limit.
So an honest broker was told "busy" for a second booking, or because its first had missed three payloads. Once a third of the batchers had said so, its client cut its window, and refused what then waited too long.

**The fix.** While one broker has over half of a batcher's queue, another is not turned back until it has half as much. The batcher also has room, in its next payload, for all that waits beside the flood.

| seeds 1 to 20 | before | the first change | both |
| --- | --- | --- | --- |
| runs in which a booking was refused | 1 | 0 | 0 |
| runs in which an honest client cut its window | 8 | 1 | 0 |

**Tests.** That one, and in `protocol`: `a_queue_that_a_flood_has_slowed_neither_refuses_nor_holds_back_another_broker` and `brokers_in_league_with_a_flood_at_most_double_the_queue`.

**The cost.** Two more look-ups for each booking at a batcher. Beside a flood its queue can be twice as long, and bookings wait there that were sent to another batcher. Their p99 is 4 to 9.5 s, much as before, and [still misses its aim](../client/bookings-behind-proofs.md).
Brokers that flood together, of whom none has half of the queue, count as an overload.

**Wrong guesses.** That [a proof hid the queue's age](proof-hides-an-old-queue.md): with that fixed, 6.5% were still refused. And our first rule spared every broker but the heaviest, so two could have taken turns to lengthen the queue without end.

**What was tried against it.** Only by reading: brokers that take turns as the heaviest, and transactions that are put back. Neither lets in more of a flood, since the rule admits only a broker that stays under half of it.
