# Where a block's fixed cost goes, and a vector pairing that was turned down

This follows [fixed-cost-by-role](fixed-cost-by-role.md).

## The problem

A member spent 15 ms on a nearly empty block, against a budget of 8. BLS's floor was put at 3 ms, so **we guessed** that the rest was threads, syncs and the allocator. It was not.
That floor was the least of 60 runs, for a seat that defers certificates and never collects. A core whose sibling is busy takes half as long again.

This is 7ef6f398 among 72 peers on four cores of a busy Xeon, with crews of one, a tenth lying and 20 appointments a second. Among 200 peers at 50 a second, BLS was 49%.

| part | share of a member | for each block |
| --- | --- | --- |
| Miller loops and final exponentiations | 42% | 3 checks, and a share of the collectors' |
| the rest of BLS | 15% | 2 signatures, and each check's hash, decompression, subgroup test and sum of keys |
| links and the gateway | 14% | 16 writes, 16 reads, 17 polls and 18 context switches |
| the node's thread, without BLS | 12% | 15 context switches |
| the ledger and Ed25519 | 10% | 4 context switches and 12 page faults |
| the disk's thread | 5% | 4 syncs, 2 renames, 14 opens and 18 context switches |
| keepers | 2% | |

The kernel's 10% and the allocator's 4% are within those. `blst` did use its ADX code, and no timer showed.

## The roofline

With AVX-512 IFMA, eight products of 416-bit numbers take 128 instructions, and their Montgomery reductions 136. This Xeon issues one a cycle, so a field product takes 33 cycles. A sum of products needs only one reduction.

| step | times | multiplier's cycles, each |
| --- | --- | --- |
| square in Fp12; two lines; double two points | 63 to 68 | 1,808; 2,848; 1,968 |
| cyclotomic square | 315 | 656 |
| product in Fp12 | 40 | 2,576 |

That is 760,000 cycles for a check's two pairs, or 250 µs at 3 GHz.

## The choice

`blst` has no such code, so we wrote it. Commit 5b6262fb has it, in `proofs/src/bls/pairing`. It cut a member's time by over a quarter, and gave no wrong verdict on 100,000 true and 100,000 false equations.

**We removed it, and kept the other four changes below.** It would be a second and unaudited implementation of the one check that all trust rests on. It also does nothing for a processor without IFMA, and takes 24 ms unoptimized.
If a well-kept library gains such code, that is the largest gain to be had.

## What each change gains

Shares are from profiles of the 72 peers, as parts of a member's time before all these changes.

| change | alone | share before | after |
| --- | --- | --- | --- |
| the vector pairing, since removed | 320 µs for two pairs against 888, as the least of 300 alternate runs; 516 against 1,512 as their medians | 42% | 14% |
| each thread keeps its last four hashes to the curve | 75 µs for each check of a statement that was signed or checked before | 5.5% | 3% |
| a collector decompresses each vote once | by the roofline, 2 ms less on the path of a certificate of 134 votes | 3% | 1.6% |
| an inbox's first eight messages skip the fair queue, if their order would be the same | seven allocations a message | 2.3% | 0.5% |
| no search for a block to promote before the chain has reached it | two leaves' hashes for each input | 1.2% | 0.3% |

A member's ms for each block, in three alternate runs of 10 s. Every history passed `check`.

| program | ms | p50, ms | p99, ms |
| --- | --- | --- | --- |
| 882db9df | 11.5 / 11.7 / 11.8 | 1,580 / 1,830 / 1,708 | 2,528 / 2,679 / 2,563 |
| 7ef6f398 | 9.1 / 10.6 / 9.3 | 497 / 842 / 689 | 872 / 1,178 / 1,659 |
| the first three changes | 5.9 / 6.7 / 6.5 | 282 / 283 / 301 | 478 / 474 / 471 |
| all five | 7.0 / 6.2 / 8.7 | 317 / 274 / 671 | 735 / 605 / 1,391 |

The machine's load was 130 to 150, and its noise is larger than the last two changes, which only the profiles show. The last two rows were built with less inlining than a release.
Four cores were nearly full, so the waits mostly show queueing for them.

**The four changes that stay have shown no gain in a member's total.** In three more alternate runs they took 10.2, 9.9 and 11.3 ms, against 9.4, 9.7 and 9.6 for 7ef6f398.
In a pair of profiles the parts that they touch fell from 11.9% to 6.2%, and code that had not changed rose from 36% to 42%. We put that rise down to the lesser inlining, and have not compared like builds.

**A seat's budget is missed, and the others are not shown to be met.** One run of 600 with the first three changes got 5 cores and made 1.5 blocks a second, of 33 appointments each.
A member took 10 ms a block, and another peer 1.4. Votes took long enough to be sent again, so there were 5,700 such messages a block.

## Page faults

Faults are dear on nested VMs, and **we guessed** that the allocator's purging caused them. They are the heap's growth. Each row is one run of 16 peers at 500 appointments a second.

| allocator's settings | a peer's faults a second | pages that it grew by |
| --- | --- | --- |
| as they are, in two runs | 403; 403 | 353; 370 |
| no purging | 399 | 398 |
| no full pages retained, and collecting ten times as often | 412 | 256 |
| any thread reclaims a page as it frees | 467 | 424 |

Ed25519's batch tables take 42% of the faults, but are freed at once, so they probably only touch new memory first. Among 60 peers at 200 a second, a sampled heap had 20 MB live in 41 MB resident after 55 s.
Runs and keepers' proofs were about 9 MB, the archive's gathering 2, freight's pages 1.5 and TLS buffers 0.2. So no setting changed.

## Not built

| option | gain | why not |
| --- | --- | --- |
| Check the lot together with a certificate | 0.6 ms, by arithmetic | The two seldom fall due together, so one would wait |
| A Chaum-Pedersen proof of the lot | 0.55 ms, by arithmetic | It too would be cryptography of our own |
| Lower the priority of the gateway and of keepers | not measured | Both are on a booking's path. Among 3,000 peers at a light load, members took 34 of the 46 busy cores |
| Fill the WAL with zeros ahead of its end | A vote's two syncs took 1.2 ms against 2.0 among 200 writers, and no less among 1 or 4 on a busy disk | It saved 0.01 ms of CPU a vote, and writes bytes twice |
| Keep the store's files open | about 1% | A peer whose folder was replaced would go on voting into files that are gone |
| Fewer copies of votes and certificates, which are 12 of a seat's 17 messages | about 0.1 ms for each | With two collectors, both lie in one round of a hundred |

## What was tried against it

**The remembered hashes were taken out too** (3ad8b4f6 has them). To sign with one, the voting secret went through an unwiped copy into a second library, for no gain in a member's total. `blst` alone signs and verifies again.
No check had been weakened. A test now covers keys that add up to infinity, and long sums with points that cancel or repeat. By reading, the collector's shared points and the inbox's short line held.
