# A peer's threads and queues

## The problem

The same program must carry 30,000 bookings a second as one of four peers, and cost almost nothing as one of a
thousand. In both, a vote must not wait behind a batch, a fold, a client or a liar.

## The choice

Each state machine has a thread of its own, and so has the journal. Links and decoding run on Tokio. Running the
machines as Tokio tasks would save threads, but a sync or a large fold would then hold up every link on that thread.
We did not build that. One worker takes only the jobs that a round waits for, and the keepers have their own workers,
so that a small peer's single general worker is never busy hashing a shard when a batch needs checking.

Tokio has three threads at most, [for memory's sake](bulk-data.md#with-eight-threads-too). For the same reason all but two workers of each kind were once spares, which slept.

Between them is one kind of queue, `Inbox`. Plain channels were the first thought, and fail in three ways:

- Waiting for room holds up the link, and with it that peer's votes. So a full inbox drops a peer's message, which the
  protocol must survive anyway, and tells a client at once that it is busy.
- With one shared bound, one sender can fill it. So a sender may hold only as much as is still free, which is how
  network switches share their buffers, and senders are served in turn.
- With strict priority, a liar who sends endless votes starves everything else. So a lower rank gets one turn in 64.

## What it costs

One run each, with `dev` and `bench`, on a 32-core Intel Xeon (Emerald Rapids) VM that other work was overloading
(load average 44 to 219). Processor time is a share of one core, from the kernel's count for each thread.

| | p99 | links | node | journal | its workers | keepers | their workers |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 4 peers, 29,200 commits/s for 10 s | 346 ms | 38% | 9% | 3% | 70% | 93% | 15% |
| 16 peers, 2,900 commits/s for 10 s | 237 ms | 3.5% | 2.5% | 0.4% | 8.3% | 2.4% | 1.1% |

We expected the node's one thread to be the limit. It is nearly idle, and making proofs for reads costs ten times more.

With 1,000 idle peers the median peer, which is outside the pool, took 15 MB and 0.24% of a core, at 1.3 blocks a
second. That misses the goal of 0.2%. Checking each block's certificate, at the prototypes' 1.1 ms, would be 0.14% by
itself, so fewer idle blocks should close the gap; we have not profiled it. The largest peer took 31 MB.

## A full disk, a pause and a kill

Under 2,000 bookings a second on four peers, we filled one peer's file system for 4 s, paused another for 8 s, and
killed and restarted a third. The first said why it had stopped, and was serving again at the first look, a second
after there was room. Of 99,524 operations none failed, the slowest took 1.3 s, and `check` found no violation.
