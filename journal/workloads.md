# Workloads, and how `bench` counts

Figures were measured on an Intel Xeon (Emerald Rapids) VM that was also compiling, in single runs.

## Contention must not depend on the rate

If bookings drew slots at random from a fixed calendar, the calendar would fill. A faster or longer run would then
end mostly in `taken`, which costs only a read, and would look better for it. With a calendar too large to fill,
nothing would contend. We built neither.

Instead each of 8,000 doors hands out its half-hours in order, and 3% of bookings ask first for the very slot that
the booking before them asked for. Most of those have other choices. So about 1% end as `taken`, at 20 a second and at
40,000. What does change with the rate is how the loser finds out: by its read when bookings are far apart, and in
the block when they are close.

Doors and brokers follow Zipf's law. In 20 s at 40,000 a second with 3,000 brokers:

| | |
| --- | --- |
| operations | 998,553, made in 1.4 s on one core |
| bookings | 764,916, of which 4% are moves, 22% have several choices and 10% take several keys |
| cancellations, gets, listings | 33,951; 159,650; 40,036 |
| the busiest broker, and the busiest 1% | 8.7% and 43% of operations |
| the busiest door, and the busiest 1% | 7.7% and 49% of bookings |

The price is that `--part` is uneven: part 0 has the busiest broker, so it sends at least 8.7% of the load however
many parts there are. A move or cancellation comes at least 3 s after its booking, so that its latency is its own.

The seed is in every key and every id. So one federation can take trace after trace, and the traces can be joined
and checked as one.

## `mixed` is small on purpose

A fault matters only if someone reads what it broke. `mixed` has 32 slots, 4 counters and a few notes, which are
fresh every 200 operations, and a third of its operations are reads. Each denied or invalid write carries a good write
with it, which must never be seen.

## Counting

- An operation starts when it is due, and its wait counts from then. A `bench` that falls behind shows in the first
  row of its table, "waiting to start".
- A booking that failed or stayed unknown waited for ever. So over 1% of quick refusals makes the p99 infinite, and
  shedding load cannot improve it.
- `committed_per_s` divides by the time until the last answer. A backlog lowers it, and so does the last booking's
  own wait: a 10 s run with 0.5 s waits reads 5% under its rate.
- Waits are rounded up, by under 1%. The timeline has each second's counts, since percentiles from several machines
  cannot be added.
- "Waiting for a block" ends at the time in the block's header. Across machines, that row and the next are only as
  good as the clocks; their sum does not depend on them.
