# What the fixes cost on a booking's path

**Fresh reads cost most.** A read that names no height went from about 1 ms to 300, and a booking with a fallback and no request key from about 125 ms to 500.
The fixes before that one left a booking's wait, the rate and the CPU within noise. They add half or more to the time spent writing the journal, and the second sync explains that.

[A later change](bookings-behind-proofs.md) to bookings with a fallback, and to the batcher's room for proofs, came after these runs.

## How it was measured

Old and new ran in turn on a 32-core AMD EPYC VM with ext4, which ran nothing else. To repeat it, run this in a checkout of each commit in turn. Older commits lack the script, so call it from a newer checkout.

```sh
cargo build --release --bin harborline && scripts/booking-path
```

Three federations run side by side on one disk. 4 peers with their load have 12 cores, and so do 16: each is offered 100 bookings a second for 10 s, and then a high rate for 10 s.
On the other 8 cores, one gateway of 4 peers gets 100 calls of each kind, 37 ms apart. The first comparison had only its first two kinds, and the second had no gateway.

Each cell is a median, with the range of the runs. Waits are in ms, and rates are a second. "CPU" is a peer's µs for each commit, and "journal" is its µs for each commit spent writing the journal and shelf, syncs included.
Every history passed `check`, and no operation failed or ended as unknown.

## The fixes before fresh reads

Five runs each. ae835e3 has [every fold certificate checked](unsigned-fold.md), [a second sync for each vote](old-disks.md), [nonces from the system](forked-random-numbers.md),
[the rules of request keys](answers-under-a-request-key.md), [the rules on keepers](keepers-let-go-on-a-word.md) and [a leader's turns by transaction](whole-parts.md).

| | 7089d78 | ae835e3 |
| --- | --- | --- |
| 4 peers at 100: p50 | 124 (122 to 130) | 126 (124 to 132) |
| p99 | 225 (222 to 228) | 225 (224 to 230) |
| **journal** | 106 (102 to 128) | 159 (148 to 191) |
| 16 peers at 100: p50 | 132 (130 to 135) | 132 (132 to 135) |
| p99 | 232 (230 to 234) | 233 (232 to 236) |
| **journal** | 123 (114 to 141) | 208 (188 to 222) |
| 4 peers at 38,000: committed | 36,237 (36,124 to 36,264) | 36,259 (35,969 to 36,358) |
| p99 | 614 (553 to 659) | 602 (573 to 709) |
| CPU | 39.5 (38.5 to 40.8) | 39.1 (38.7 to 40.2) |
| 16 peers at 20,000: committed | 19,034 (18,596 to 19,100) | 19,036 (18,959 to 19,057) |
| p99 | 676 (418 to 680) | 635 (508 to 827) |
| CPU | 26.3 (24.4 to 26.7) | 25.7 (25.3 to 26.3) |
| gateway: a keyed appointment, p50 | 125 (120 to 126) | 123 (121 to 125) |
| a read that names no height, p50 | 1.3 (1.2 to 1.5) | 1.4 (1.0 to 1.4) |

Only the journal's median is outside the old runs' range.

## The second sync alone

Five runs each. Between these commits are only the fixes for [old disks](old-disks.md) and for [resuming a large pool](slow-resume-of-a-large-pool.md).

| | 7aa7629 | 6a7e556 |
| --- | --- | --- |
| 4 peers at 100: p50 | 128 (125 to 129) | 128 (125 to 131) |
| p99 | 229 (226 to 230) | 228 (225 to 230) |
| **journal** | 118 (114 to 125) | 170 (165 to 186) |
| 16 peers at 100: p50 | 134 (132 to 135) | 134 (132 to 137) |
| p99 | 233 (232 to 234) | 234 (232 to 238) |
| **journal** | 129 (123 to 135) | 202 (202 to 228) |
| 4 peers at 38,000: committed | 36,182 (35,900 to 36,249) | 36,075 (34,060 to 36,212) |
| p99 | 635 (602 to 709) | 651 (627 to 1,769) |
| CPU | 40.1 (39.3 to 40.9) | 40.9 (39.2 to 42.6) |
| 16 peers at 20,000: committed | 18,733 (18,613 to 19,069) | 18,722 (18,043 to 19,072) |
| p99 | 639 (469 to 958) | 872 (436 to 1,368) |
| CPU | 25.9 (25.7 to 27.0) | 26.8 (25.6 to 27.7) |

The journal's time grows by about as much as with all the fixes: 50 to 75 µs a commit, which at this rate is 1 to 1.5 ms a block. Every other median is within noise.
The new commit had two slow runs at the high rates, in which the VM's cores waited 2.6 and 9.0 s for their host. But the old had one with 3.7 s and lost less with 4 peers, so a greater loss on a busy host is not ruled out.

## Fresh reads

Four runs each, before and after [the fix](stale-reads.md).

| | 6d2b339 | 754cc01 |
| --- | --- | --- |
| gateway: **a read that names no height**, p50 | 1.1 (1.1 to 1.3) | 304 (303 to 305) |
| a read that names a height, p50 | 1.4 (1.4 to 1.5) | 1.4 (1.4 to 1.5) |
| a keyed appointment, p50 | 125 (123 to 127) | 122 (118 to 124) |
| **a booking with a fallback and no request key**, p50 | 123 (121 to 126) | 503 (501 to 503) |
| 4 peers at 100: p50 | 128 (125 to 132) | 126 (125 to 128) |
| p99 | 229 (226 to 232) | 227 (226 to 227) |
| **reads' p99** | 6.4 (6.0 to 6.8) | 401 (399 to 401) |
| 16 peers at 100: p50 | 134 (131 to 135) | 132 (132 to 133) |
| p99 | 234 (231 to 237) | 232 (231 to 232) |
| **reads' p99** | 6.6 (6.4 to 6.7) | 406 (406 to 408) |
| 4 peers at 38,000: committed | 36,267 (36,258 to 36,359) | 35,874 (35,504 to 36,189) |
| p99 | 588 (541 to 610) | 590 (557 to 754) |
| **reads' p99** | 53 (46 to 60) | 860 (815 to 1,106) |
| CPU | 38.9 (38.1 to 39.9) | 38.9 (36.6 to 40.0) |
| 16 peers at 20,000: committed | 19,073 (19,031 to 19,095) | 18,883 (18,366 to 19,070) |
| p99 | 475 (434 to 700) | 580 (393 to 758) |
| **reads' p99** | 53 (40 to 112) | 934 (465 to 1,204) |
| CPU | 24.9 (24.1 to 26.0) | 26.1 (23.9 to 26.9) |

These reads overlap, so most wait for the end of another's proof and then for their own. A lone read was not measured.
A keyed booking and the workload's bookings wait no longer. The committed rate is 1% lower at the high rates, which is outside the old range, and 2% lower at 100 a second, where nothing is short.
The likely cause is that the run's last reads end later, and so lengthen the time that the count is divided by. That was not isolated. CPU with 16 peers is just above the old range, and the two ranges overlap widely.

## Not measured

- The highest rate. The high rates are about four-fifths of it, and both sides kept up, so CPU is the only guide to it.
- A disk whose sync is slow, as a laptop's can be. A booking waits for two more syncs, whatever they take.
- More than 16 peers, many machines, liars, held namespaces under load, and runs of over 20 s.
