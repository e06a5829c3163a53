# Speed: the seat, the client and the round

Each bottleneck in the order that it was found. Rows, reads and folds have [their own entry](speed-of-rows.md), and
[earlier-performance](earlier-performance.md) has the figures for the whole. Figures here are single runs unless they say
otherwise, and those from the Xeon were taken while it was busy, so only large gaps mean anything.

## 1. Signatures and `malloc` (11a8cc9)

At the baseline, with 4 peers at 15,000 a second, curve arithmetic was a fifth of a peer's profile, and the system's
allocator a quarter of both a peer's and the client's.

| µs a signature, best of 15 | 16 in a batch | 64 | 256 | 1,000 | signing |
| --- | --- | --- | --- | --- | --- |
| `ed25519-zebra` (the baseline) | 23.5 | 23.0 | 13.0 | 9.2 to 17.2 | 16.9 |
| the same, with dalek's AVX-512 backend | 23.6 | 25.1 | 14.3 | 8.0 to 14.1 | 17.0 |
| **`commonware-cryptography-curve25519`** | 9.5 | 6.9 | 4.5 | 4.4 to 5.2 | 8.4 |

The ranges run from 100 signers to 1,000. Small batches matter most, since at the peak each of 128 gatherers sends about 64.
The library is marked alpha, so its version is pinned and a test holds it to ZIP-215's edge cases. It is *slower* than zebra
on a processor without AVX-512 IFMA, by up to twice. Our first measurement showed exactly that on one that has it, because
turning its default features off also turns off the detection.

With mimalloc as well, a commit cost a peer 63 µs where it had cost 82. A busy peer's memory rose from 388 MB to 512.

## 2. A wake-up for every read (11a8cc9)

A sixth of the client's time was the kernel waking threads: each read was its own write, and woke four threads on its way
there and back. A client's link now rests 3 ms after a short write. An idle client never notices, and a busy one's questions
travel, and are answered, a dozen at a time. The kernel's share of the client fell from 23% to 7%. With the changes above, the
load cost 170 µs a commit where it had cost 265.

## 3. Refusing work that was not the cause (11a8cc9)

With 300 peers on a saturated machine, the baseline refused 209 of 10,000 operations at only 200 a second. The client saw slow
answers and shrank its window, though its own load had nothing to do with them. A refused booking is infinitely slow, so
slowness alone now cuts the window no lower than 1,024. Only a gatherer's "busy" cuts it further.

## 4. A handshake before every vote (0e3b01a)

Found by arithmetic, before it could be seen. In a pool of 1,000 each member leads about once an epoch, so nearly every round's
leader and collectors are strangers to its seats. And 80 peers on a machine would each decode 1,000 new voting keys, at 75 µs,
in an epoch's first blocks: six core-seconds. Both are now done a little at each block of the epoch before.

## 5. A fold's witness, 200 times over (cda1be3)

By the prototypes' figures, witnesses are four-fifths of a seat's bytes at 500 million keys.

| design | seats that check a fold | |
| --- | --- | --- |
| every seat | 200 | the baseline |
| **a fixed 133, chosen by the batch's id** | 133 | Any quorum has 67 of them, so the votes already prove that an honest seat checked. No new message |
| two halves, with 67 signers needed in each | 100 | Not built. 34 silent seats in one half would stop the log, so it needs a second, slower path |
| ask about 85, and aggregate 67 attestations | 85 or so | Not built. Each fold would cost every seat a pairing, and add a round trip |

The same would work for signatures. It would save 2 µs of a seat's 25, and `SignedTransaction` would no longer mean signed. (We did it after all, in 9.)

## 6. A starved federation starved itself (50152c2)

640 peers on eight two-core machines, which is thirty times the density of seats that we aim at, did not make one block in two
minutes. One machine counted 49,000 handshakes. Every timeout had each seat resend to four new members, and up to 24 collectors
each told the whole pool; at the start every seat also asked all 199 others what they remembered. The handshakes caused the next
timeout. Now resends go to the same few collectors in the same order, extra collectors tell only those who wait, and resends slow to one
in two seconds. That run was not repeated at that density.

## 7. One lie about the time slowed every round after it (909b4bf)

With 64 peers in four sites and a tenth of them lying, blocks came 360 ms apart and the p99 was 2.04 s. We had expected swallowed
transactions to be the cause. But `bench` showed blocks being certified *before* their own time. A liar had dated one ten seconds ahead,
which is within what we allow a laptop's clock, and every later block had to follow it. Members cut their batches 200 ms after the parent's
time, at the latest 200 ms into the round, so each round now began with a full wait.

They now keep the *beat* that the parent's time sets, modulo 200 ms, which they all still share. Seats also skip one timeout after deciding a block
that gets no quorum, where they had waited two, and clients resend after 1.5 times the usual wait and not twice. Blocks came 240 ms apart, and the p99 was 1.29 s.

What remains is that such a lie makes roots look up to ten seconds younger than they are, so staleness is understated in runs with liars.

## 8. The leader waited to hear who held what (9676c7d)

In that run a proposal arrived 96 ms into its round, though the batches had been cut long before: seats told the leader only once the round
began. They now tell it during the round before. The median fell to 82 ms and the quickest tenth from 54 ms to 15. But the whole booking
was no quicker (p50 754 ms against 676, in a run that happened to draw three times as many lying leaders), because eight seats shared
each two cores and the round was waiting for those. We kept it on the argument, and not on that evidence.

[Among thousands of peers](many-machines.md) it swamped the leader, and was removed in 91122de.

## 9. A seat spent more on memory than on judging (4b1a444)

With 300 peers a booking cost each seat about 36 µs, of which signatures were under 10. The rest had no peak in the profile: a dozen allocations to
decode a transaction, three encodings of it, and a hasher and eight vectors for each shard's run, which in a large store has two or three rows.

A transaction now stays in its bytes and is read where it lies. All of a block's runs share one sort and one hasher. Batches wait up to 10 ms to have
their signatures checked together, and only 133 seats check them, by the same argument as for folds. We had turned that down in 5 since it
would change what `SignedTransaction` means. It did not have to: the ledger takes an `Admissible`, and only the stock says when one may be voted for.

| µs a booking, on the Xeon, one run each | decoding | checking | deciding | in all |
| --- | --- | --- | --- | --- |
| 8,000 a block in 128 batches, 1,024 shards: before | 1.0 | 8.2 | 10.1 | 19.7 |
| after | 0.3 | 4.3 | 6.5 | **11.2** |
| 1,000 in 8, 256 shards: before, after | 1.1, 0.2 | 7.0, 4.4 | 7.3, 5.6 | 15.7, **10.3** |
| 6,000 in 8, 64 shards: before, after | 0.9, 0.4 | 4.9, 4.8 | 7.6, 7.8 | 13.7, 13.1 |

That is `cargo run --release -p harborline-protocol --example seat`, with warm caches. The last row gains nothing: its batches and runs were large already.

Two other ways to spare the seats were considered and not built. One signature over many of a broker's transactions would flatter `bench`, where one process
holds every broker's key, but a real broker books from 66 laptops. And having clients cosign a batch with BLS would add a round trip to every booking.
