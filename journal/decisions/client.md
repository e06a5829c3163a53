# The client

Figures are from `bench` and `dev` on one 32-core Intel Xeon (Emerald Rapids) VM that other work kept at a load of
20 to 380. Each is from a single run, so trust only the large differences.

## One library, in a real process and in a simulation

The roles in `protocol` are pure state machines. The client is not: a caller's transaction is an async closure, and
to hand-write read, hedge, walk the epochs, resend and prove as one state machine would have hidden what it does.
So it is ordinary async code behind a small seam, `Transport`, on Tokio's clock and one seeded generator. A paused
runtime with one thread replays it exactly, and a test checks that. The price is three rules: no `select!`, no
iterating over a hash map, and no `tokio::sync::watch`, which wakes its waiters in a random order.

The tests run four real seats and keepers that way, and put the liars on the client's links. All of them together,
with several hundred blocks, take 6 s.

## Whoever makes a claim must back it up

An answer may come with a header from an epoch that the client has not reached. The obvious design takes one lock
and walks the epochs. Then one liar, by naming an epoch that does not exist, holds up every caller. Instead the
closing headers, rosters and consistency proofs are asked of the peer that made the claim, under that peer's own
lock, while the question goes on to other peers. Only the signature check is under a shared lock, so each certificate
is checked once, and the next roster is fetched as soon as a header names it.

A proof from the height that a question named is not enough to adopt a header, since the tip may have moved
meanwhile, and a fork can extend an earlier header as well as the log does. That costs an occasional round trip.

## The header on disk

A report waits until the file holds its height. Writing behind would be faster and would break promise 3 after a
crash. The file has two slots, which are written and synced in turn, and one write a block serves
every caller. A booking's read is not reported, so only its receipt waits. If the disk fails, reads fail, but a
receipt is still returned.

## Choosing peers

Each client has its own order of peers and keeps to the first few. A failing is remembered for between a second (a
moment behind) and ten minutes (a lie). A gatherer that says nothing is suspected for three minutes, and forgiven if
it delivers that very receipt, because in a stall every gatherer looks guilty. These times were reasoned, not raced.
With 16 peers at 2,000/s, one killed and another paused for 5 s, nothing failed and the slowest operation took 0.73 s.

A header over 2 s old may mean a stale keeper or a stalled log. The client asks all of the shard's keepers for their
tips, at most once a second, and reads again if one is well ahead.

## Overload: two wrong guesses

The trial is 4 peers pinned to 2 cores, where about 6,700 commits a second is the most, offered 20,000.

| version | commits a second in overload | slowest booking | client's memory |
| --- | --- | --- | --- |
| e0161c9: resend whatever is late; window wide open until latency rises | 2,900 | 21 s | 723 MB |
| 023b501: resend only what was overtaken; window from the rate of completions | 6,200 | 6 s | 482 MB |
| the same, another run | 2,400 | 29 s | 805 MB |
| 8255708: window starts at 4,096, and bursts wait in front of it | 6,200 | 8 s | 361 MB |

**That resending is harmless.** It is safe, but in overload everything is late, so everything went to every gatherer.
Now, as in TCP's RACK, a transaction is resent once one sent well after it has a receipt. Until then 50 a second go
as probes, and [a few more that receipts have paid for](patience.md). Hedged reads have a bound for the same reason.

**That a burst needs a wide window.** We began at 65,536 so that a stall would refuse nothing. On a small federation
that let in twenty seconds' work before any sign came back. Blocks grew to 27,000 transactions and took 8 s each, which
is the third row. A burst only needs somewhere to wait, and a queue at the client costs the seats nothing.

In the last run the load then dropped to 3,000/s. Refusals ended within 2 s, and bookings took 0.3 s again after 4 s.
Its rate sagged from over 8,000 to 1,400 a second by the end of the 30 s, while the machine's load rose to 380. We could
not tell how much of that was ours, so it needs repeating on a quiet machine.

The window aims at 1.25 s, or twice the quickest latency seen (four times, since 996e9cb). At first (68a0425) that floor crept up by 1% a period, in case
the network had slowed. Under lasting overload the floor then chased the queue that it had allowed, which the model
in `admission.rs` caught. Now it rises only when operations are late even inside the window.

## Contention

| 16 peers | slowest answer | retries |
| --- | --- | --- |
| 500 brokers race for 32 slots, with offers | 0.12 s | 468, each a read that finds all taken |
| the same, with plain retries | 6.2 s | 15,438 |
| 16 brokers with a client each add to one counter | 2.9 s | 119 |

A counter commits once a block whatever clients do, so a long backoff only wastes blocks. A loser retries at once,
then pauses for up to 25, 75 and 175 ms, and after that not at all, which puts it ahead of those who have lost less.
No other backoff was tried.

## Speed: a miss

The aim was 30,000 bookings a second on 3 cores, and it takes about 7 (see [workloads](../measurements/workloads.md)). One process did
19,400 a second on two clients at a p99 of 0.38 s. By `perf`, `malloc` and `free` take 27%, checking read proofs 20% and
signing 10%; the first two overlap. A proof has a partial tree for each unfolded run, each allocated on a link's task
and freed on the caller's, and 12% is the allocator's own lock. Decoding on the caller's task is the next thing to try.
