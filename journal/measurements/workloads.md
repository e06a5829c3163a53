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

## What `bench` costs

The aim was 30,000 bookings a second from a few cores, and it is missed: that rate takes about seven. These runs
were against 4 peers on the same 32 cores, which others kept fully busy, with 3,000 brokers on 2 clients.

| asked | worker threads | committed a second | p99 | CPU a commit | memory |
| --- | --- | --- | --- | --- | --- |
| 10,000/s for 3 s | 32 | 9,200 | 0.41 s | 224 µs | 94 MB |
| the same | 4 | 9,170 | 0.42 s | 189 µs | 65 MB |
| the same, with mimalloc | 4 | 9,100 | 0.51 s | 161 µs | 140 MB |
| 30,000/s for 5 s | 32 | 28,600 | 0.33 s | 236 µs | 185 MB |
| the same | 6 | 1,660 | never | 1,700 µs | 3.5 GB |
| the same, at 023b501 | 6 | 22,000 | 2.5 s | 223 µs | 553 MB |

Parsing, pacing and recording are 14% of it, by `perf`. The rest is spent on the workers, in the client library. The
largest items in the whole profile are waking threads (17%) and `malloc` (17%), ahead of signing and hashing. mimalloc
saved a seventh and doubled the memory. The peers are the same program, so it was not kept. [It was later](speed.md), in 11a8cc9.

The fifth row is a collapse. Six workers could not keep up, 5 s of load took 56 s, and 16,000 bookings outlived
their window or were refused and had to begin again. The history still passed `check`. With the client's changes
for overload, the same trace only fell behind. So when "waiting to start" is long, give `bench` more cores before
blaming the federation.

## First runs

With 4 peers, 500 brokers and one ranked list of 32 slots, exactly 32 won each race. The slowest answer took 0.16 s
with offers and 6.3 s with `--plain-retries`, which also made 15,472 retries where offers made 468 a race.

With 2 of 4 peers paused halfway through `mixed`, 145 operations ended as unknown. After the peers resumed and every
key was read back, `check` placed 69 of them in and 53 out, left 23 open, and found no violation. That 8 s trace ran
for 186 s: a move waits for the booking that it replaces, and each link of such a chain has its own 60 s.
