# What the fixes cost on a booking's path

**Fresh reads cost most.** A read that names no height went from about 1 ms to 300, and a booking with a fallback and no request key from about 125 ms to 500.
The fixes before that one left a booking's wait, the rate and the CPU within noise. They add half or more to the time spent writing the journal, and the second sync explains that.

[The later fixes](#the-later-fixes) took a repeat under a request key from 2 ms to 6, and may have cost several percent of the highest rate. A booking with a fallback still takes 500 ms, after [a change](../bugs/client/bookings-behind-proofs.md) to it.

**[Sealing a load only on fresh reads](#sealing-a-load-only-on-fresh-reads) took a freight appointment from about 125 ms to 500,** if it has a request key or names its door. One with neither took 500 already.

[The last fixes](#the-last-fixes) showed no cost in three runs, which cannot rule out a few percent at the high rates.

[Turns for links](#turns-for-links) left the rates within noise on a quiet host, for a few percent more CPU. A greater loss on a busy host is not ruled out.

## How it was measured

Old and new ran in turn on a 32-core AMD EPYC VM with ext4, which ran nothing else. To repeat it, run this in a checkout of each commit in turn. Older commits lack the script, so call it from a newer checkout.

```sh
cargo build --release --bin harborline && scripts/booking-path
```

Three federations run side by side on one disk. 4 peers with their load have 12 cores, and so do 16: each is offered 100 bookings a second for 10 s, and then a high rate for 10 s.
On the other 8 cores, one gateway of 4 peers gets 100 calls of each kind, 37 ms apart. The first comparison had only two kinds, the second had no gateway, only the last four had repeats, and only the last three had four kinds of appointment.

Each cell is a median, with the range of the runs. Waits are in ms, and rates are a second. "CPU" is a peer's µs for each commit, and "journal" is its µs for each commit spent writing the journal and shelf, syncs included.
Every history passed `check`, and no operation ended as unknown. None failed, except where a section says so.

## The fixes before fresh reads

Five runs each. ae835e3 has [every fold certificate checked](../bugs/consensus/unsigned-fold.md), [a second sync for each vote](../bugs/consensus/old-disks.md), [nonces from the system](../bugs/client/forked-random-numbers.md),
[the rules of request keys](../bugs/client/answers-under-a-request-key.md), [the rules on keepers](../bugs/storage/keepers-let-go-on-a-word.md) and [a leader's turns by transaction](../bugs/mempool/whole-parts.md).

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

Five runs each. Between these commits are only the fixes for [old disks](../bugs/consensus/old-disks.md) and for [resuming a large pool](../bugs/consensus/slow-resume-of-a-large-pool.md).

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

Four runs each, before and after [the fix](../bugs/client/stale-reads.md).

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

## The later fixes

Between these commits are the [marks of deletions](../bugs/consensus/fallback-though-free.md), a batcher's [room for each key](../bugs/mempool/one-key-in-a-brokers-share.md) and [its queue's age](../bugs/mempool/proof-hides-an-old-queue.md), the builder's pooled shares,
bounded decoding, the gateway's shares by token, budgets for replies and feeds, timers round a client's read, and a `stat` for each sync of votes. They were measured only together.
Each median is followed by every run, in order. After each run of the script, `scripts/measure` overloaded two fresh federations for 10 s, at 55,000 and 32,000. Every history passed `check`, and nothing ended as unknown.

| | fc8855c | 17a9f70 |
| --- | --- | --- |
| 4 peers at 100: p50 | 128 (128 / 130 / 128 / 127 / 130) | 129 (130 / 130 / 125 / 129 / 129) |
| p99 | 230 (229 / 231 / 229 / 230 / 230) | 228 (230 / 228 / 226 / 228 / 228) |
| reads' p99 | 403 (401 / 403 / 403 / 406 / 403) | 401 (403 / 403 / 401 / 401 / 401) |
| journal | 187 (176 / 223 / 174 / 187 / 228) | 171 (216 / 171 / 164 / 175 / 167) |
| 16 peers at 100: p50 | 135 (135 / 135 / 135 / 138 / 138) | 134 (136 / 135 / 133 / 134 / 134) |
| p99 | 237 (237 / 236 / 236 / 237 / 239) | 233 (237 / 233 / 233 / 233 / 234) |
| reads' p99 | 406 (403 / 406 / 406 / 408 / 408) | 408 (406 / 408 / 408 / 408 / 403) |
| 4 peers at 38,000: committed | 35,596 (35,596 / 34,755 / 35,201 / 35,598 / 35,812) | 35,521 (33,796 / 35,513 / 35,546 / 35,521 / 36,226) |
| p99 | 631 (819 / 1,270 / 549 / 631 / 578) | 741 (1,409 / 926 / 717 / 741 / 635) |
| CPU | 40.1 (42.2 / 41.5 / 40.1 / 39.9 / 39.6) | 40.1 (42.7 / 40.1 / 39.8 / 40.7 / 39.4) |
| 16 peers at 20,000: committed | 18,739 (18,299 / 18,046 / 18,739 / 19,015 / 18,759) | 18,684 (18,021 / 18,684 / 18,719 / 18,270 / 18,700) |
| p99 | 680 (2,015 / 983 / 680 / 541 / 553) | 811 (1,737 / 971 / 643 / 811 / 647) |
| CPU | 26.5 (28.3 / 27.2 / 26.5 / 26.4 / 25.8) | 26.8 (27.9 / 26.8 / 26.1 / 27.1 / 26.6) |
| 4 peers at 55,000: committed | 38,672 (37,747 / 38,067 / 42,581 / 38,672 / 39,172) | 38,548 (36,191 / 37,872 / 38,548 / 39,899 / 42,834) |
| **failed** | 6,764 (26,212 / 41,145 / 0 / 3,329 / 6,764) | 27,566 (78,487 / 21,039 / 41,093 / 27,509 / 27,566) |
| 16 peers at 32,000: committed | 23,540 (21,899 / 23,540 / 25,843 / 23,775 / 23,537) | 23,058 (22,150 / 23,847 / 22,400 / 23,891 / 23,058) |
| failed | 8,431 (8,431 / 14,968 / 0 / 0 / 24,398) | 12,625 (26,641 / 2,848 / 26,483 / 12,625 / 10,112) |
| gateway: a keyed appointment, p50 | 127 (123 / 130 / 126 / 129 / 127) | 125 (126 / 122 / 119 / 125 / 128) |
| **the same again**, p50 | 1.9 (2.0 / 1.9 / 1.9 / 1.9 / 2.0) | 5.8 (5.9 / 5.8 / 5.7 / 5.9 / 5.8) |
| a read that names no height, p50 | 302 (301 / 304 / 302 / 300 / 306) | 303 (305 / 303 / 305 / 302 / 303) |
| a read that names a height, p50 | 1.6 (1.6 / 1.9 / 1.6 / 1.5 / 1.5) | 1.7 (2.1 / 1.7 / 1.5 / 1.8 / 1.5) |
| a booking with a fallback and no request key, p50 | 503 (503 / 505 / 500 / 503 / 500) | 504 (502 / 504 / 507 / 507 / 503) |
| the cores' wait for their host, s | 1.2 (1.1 / 10.0 / 1.5 / 1.2 / 0.9) | 1.7 (18.1 / 1.3 / 1.7 / 2.4 / 0.6) |

Then only the highest rates were run, on another VM of the same kind. Bookings failed only in the last pair with 4 peers: 5,193 and 11,247.

| | fc8855c | 17a9f70 |
| --- | --- | --- |
| 4 peers at 47,500: **committed** | 42,242 (42,228 / 42,242 / 42,326 / 42,162 / 43,872 / 43,770 / 35,677) | 39,401 (39,401 / 36,774 / 44,670 / 40,623 / 43,548 / 35,047 / 33,813) |
| p99 | 1,589 (1,384 / 1,647 / 1,589 / 1,638 / 1,049 / 1,294 / ∞) | 2,589 (2,310 / 3,539 / 971 / 2,589 / 1,081 / 4,719 / ∞) |
| CPU | 33.9 (33.6 / 34.5 / 33.9 / 34.4 / 32.9 / 33.0 / 38.7) | 36.1 (36.1 / 37.8 / 31.4 / 34.4 / 32.6 / 39.5 / 39.9) |
| 16 peers at 26,500: committed | 23,061 (23,645 / 21,705 / 23,073 / 21,901 / 23,991 / 23,061 / 21,221) | 22,053 (21,845 / 22,487 / 24,221 / 22,053 / 23,721 / 21,832 / 20,382) |
| p99 | 1,835 (1,368 / 3,260 / 1,630 / 2,966 / 1,049 / 1,835 / 3,703) | 2,523 (3,195 / 2,474 / 848 / 2,523 / 1,532 / 3,424 / 4,325) |
| CPU | 22.8 (22.3 / 24.2 / 22.4 / 23.5 / 21.8 / 22.8 / 24.3) | 23.8 (24.3 / 23.8 / 21.3 / 23.3 / 22.1 / 24.1 / 24.9) |
| the cores' wait for their host, s | 0.1 (0.1 / 0.4 / 0.1 / 0.1 / 0.1 / 0.2 / 8.7) | 0.2 (0.5 / 0.2 / 0.0 / 0.1 / 0.1 / 2.7 / 5.1) |

- **A repeat under a request key takes three times as long:** 4 ms more, on loopback. By reading, that is because [every repeat asks for its marker's history](../bugs/client/tampered-markers.md).
- **Waits at 100 a second, reads, and a booking with a fallback are within noise,** and so are the rate and the CPU at 38,000 and 20,000. The p99 there is about 0.1 s higher, inside the old range.
- **A loss of several percent at the highest rate is neither shown nor ruled out.** With 4 peers the median is 7% lower, for 6% more CPU, and the new commit was behind in six pairs of seven. With 16 it is 4% lower.
  But each median is inside the old range, the best run of all was the new commit's, and the overloads committed within 2% of what they did.
- **An overload may fail more bookings.** With 4 peers the median is four times the old one, though inside the old range. A batcher that now sees its queue's age would say "busy" sooner, but that was not isolated.

## Sealing a load only on fresh reads

Three runs each. Between these commits is c293994, after which [an appointment waits for a proof of freshness](../bugs/keys/guesses-after-rekey.md#a-booking-that-began-after-rekey-was-sent-under-the-old-key). Other fixes came with it, and they were measured only together.
"Any door" leaves a choice of ten, all free. No two appointments compete.

| | b6f621c | dff0bf0 |
| --- | --- | --- |
| gateway: **a keyed appointment at one door**, p50 | 124 (123 to 127) | 504 (502 to 504) |
| p90 | 206 (205 to 208) | 585 (585 to 587) |
| the same again, p50 | 6.1 (5.8 to 6.1) | 5.8 (5.8 to 6.0) |
| **keyed, at any door**, p50 | 133 (126 to 135) | 504 (504 to 508) |
| **no request key, at one door**, p50 | 132 (131 to 136) | 504 (503 to 507) |
| no request key, at any door, p50 | 505 (504 to 508) | 506 (504 to 508) |
| a booking of plain keys with a fallback and no request key, p50 | 502 (501 to 507) | 502 (499 to 505) |
| a read that names no height, p50 | 303 (303 to 303) | 302 (301 to 303) |
| 4 peers at 100: p50 | 131 (126 to 131) | 128 (124 to 129) |
| p99 | 231 (227 to 232) | 227 (225 to 229) |
| 16 peers at 100: p50 | 135 (133 to 137) | 134 (133 to 134) |
| p99 | 234 (233 to 237) | 233 (231 to 234) |
| 4 peers at 38,000: committed | 35,481 (34,968 to 35,617) | 35,625 (35,586 to 35,633) |
| p99 | 618 (598 to 856) | 639 (602 to 676) |
| CPU | 39.9 (39.3 to 41.9) | 40.0 (39.2 to 40.0) |
| 16 peers at 20,000: committed | 18,717 (17,630 to 18,729) | 18,739 (18,309 to 18,745) |
| p99 | 684 (541 to 1,999) | 561 (440 to 799) |
| CPU | 26.5 (26.2 to 29.2) | 26.1 (25.7 to 26.7) |

Three kinds of appointment wait about 375 ms more, which is two blocks, and so four times as long. All four kinds now have a p90 of about 590 ms, so they have no room under the aim of a p99 of 0.6 s at 100 a second.
The other waits, the rates and the CPU are no worse. The rates are of plain keys, which wait for no proof.

## The last fixes

Three runs each, with no warm-up. Between these commits are the fixes to offers that may drop their fallbacks, a batcher's room for light keys, the wait for slow votes, the gateway's answer to an unreadable head,
appointments' versions, the reading of numbers in JSON and the wait for a courier. Other fixes came with them, and they were measured only together.

| | 84ea4f5 | 2f35df0 |
| --- | --- | --- |
| 4 peers at 100: p50 | 129 (129 to 129) | 127 (127 to 128) |
| p99 | 228 (227 to 229) | 228 (228 to 229) |
| 16 peers at 100: p50 | 134 (134 to 136) | 136 (134 to 137) |
| p99 | 236 (233 to 238) | 236 (234 to 236) |
| 4 peers at 38,000: committed | 35,557 (33,636 to 35,599) | 35,630 (35,580 to 35,790) |
| p99 | 782 (692 to 1,769) | 885 (725 to 1,130) |
| CPU | 39.9 (39.5 to 43.2) | 40.9 (39.9 to 41.0) |
| 16 peers at 20,000: committed | 18,619 (17,224 to 18,729) | 18,234 (18,059 to 18,396) |
| p99 | 856 (561 to 2,343) | 848 (803 to 864) |
| CPU | 26.9 (26.2 to 29.8) | 27.1 (27.1 to 27.8) |
| gateway: a read that names no height, p50 | 304 (301 to 304) | 304 (304 to 304) |
| a read that names a height, p50 | 1.6 (1.5 to 1.7) | 1.7 (1.6 to 1.7) |
| a booking of plain keys with a fallback and no request key, p50 | 505 (500 to 506) | 501 (499 to 504) |
| a keyed appointment at one door, p50 | 503 (499 to 508) | 504 (501 to 505) |
| the same again, p50 | 6.0 (5.9 to 6.1) | 5.9 (5.9 to 6.3) |
| keyed, at any door, p50 | 504 (502 to 505) | 504 (504 to 507) |
| no request key, at one door, p50 | 507 (505 to 512) | 509 (507 to 515) |
| no request key, at any door, p50 | 507 (505 to 508) | 506 (503 to 508) |
| the cores' wait for their host, s | 1.3 (0.3 to 6.1) | 1.8 (1.4 to 2.3) |

No median here is worse than the worst old run. The waits at 100 a second and at the gateway moved by 4 ms at most.

**At the high rates a loss of a few percent is neither shown nor ruled out.** The old ranges are wide because of the first run, in which the cores waited 6.1 s for their host.
Against the other two old runs, every new run committed 1 to 4% less with 16 peers, and took up to 4% more CPU with 4 peers and up to 6% more with 16. But the cores also waited longer in every new run than in those two.

The script provokes no flood, slow vote, unreadable head or recovery, so this is only what the fixes cost when nothing goes wrong. It times no edit, day's view or receipt.

## Turns for links

Between these commits are only [the turns](../decisions/many-clients.md#turns-by-who-a-link-is). There was no warm-up and no flood. The first comparison had three runs each, which are given in order:

| | 36090c2 | ed33686 |
| --- | --- | --- |
| 4 peers at 38,000: **committed** | 34,770 / 34,976 / 35,553 | 35,567 / 30,996 / 31,435 |
| **failed** | 0 / 0 / 0 | 0 / 28,820 / 0 |
| 16 peers at 20,000: committed | 17,401 / 18,661 / 18,701 | 18,359 / 17,416 / 17,153 |
| the cores' wait for their host, s | 0.2 / 2.5 / 0.8 | 2.2 / 33.6 / 30.2 |

The two slow runs are those in which the cores waited half a minute for their host, which no old run did. So the comparison was made again on another VM, with four runs each:

| | 36090c2 | ed33686 |
| --- | --- | --- |
| 4 peers at 100: p50 | 131 (128 to 132) | 128 (126 to 129) |
| **CPU** | 826 (772 to 881) | 886 (843 to 915) |
| 4 peers at 38,000: committed | 35,066 (34,227 to 35,605) | 34,941 (34,253 to 35,410) |
| p50 | 400 (360 to 451) | 444 (377 to 516) |
| p99 | 989 (700 to 1,343) | 1,118 (762 to 1,483) |
| CPU | 41.3 (40.1 to 42.9) | 42.6 (41.7 to 43.8) |
| 16 peers at 20,000: committed | 18,270 (17,515 to 18,722) | 18,496 (18,052 to 18,731) |
| **p50** | 364 (346 to 403) | 414 (371 to 487) |
| p99 | 1,034 (778 to 2,277) | 1,020 (840 to 1,311) |
| CPU | 27.8 (26.9 to 29.5) | 27.9 (27.4 to 28.6) |
| gateway: a keyed appointment at one door, p50 | 502 (501 to 505) | 505 (504 to 507) |
| the cores' wait for their host, s | 0.6 (0.5 to 5.5) | 2.5 (0.4 to 6.2) |

Nothing failed in these. The rates are within noise. With 4 peers CPU is 3 to 7% higher, and at the high rates a booking's median is 40 to 50 ms longer, though the new runs also waited longer for their host.
Whether the old commit would have lost as much to a wait of half a minute is not known.

## Not measured

- An appointment's p99, or its wait under load, in a race or amid faults. Bookings of pallets.
- The highest rate, before the later fixes. The high rates are about four-fifths of it, and both sides kept up, so CPU is the only guide to it.
- A disk whose sync is slow, as a laptop's can be. A booking waits for two more syncs, whatever they take.
- More than 16 peers, many machines, liars, held namespaces under load, and runs of over 20 s.

## From 36090c2 to 448b76b

These have [turns for links](../decisions/many-clients.md#turns-by-who-a-link-is), [proofs that stay as bytes](../bugs/network/kept-by-count.md) and [bounds on what waits for a header](../bugs/network/waiting-for-a-header.md).
`scripts/booking-path` ran three times on each, alternately, with release builds. Each cell has the medians, old and then new.

| peers, and bookings offered a second | committed a second | median, in ms | processor time for a commit at each peer, in µs | failed |
| --- | --- | --- | --- | --- |
| 4, 100 | 96.2, 96.1 | 138, 137 | 1,405, 1,465 | 0, 0 |
| 16, 100 | 96.2, 96.1 | 146, 145 | 950, 928 | 0, 0 |
| 4, 38,000 | 21,481, 20,909 | 2,310, 2,523 | 66.5, 66.4 | 124,707, 126,930 |
| 16, 20,000 | 13,530, 13,869 | 2,277, 2,163 | 38.1, 37.9 | 18,916, 11,555 |

No cost showed. But the host was busy, and both commits were overloaded at the high rates, so those rows settle nothing.

## From a584d2d to ef5b93b2

Three runs each, alternately, with release builds and no warm-up, of `RATE_4=20000 RATE_16=12000 scripts/booking-path`. The high rates are lower than before, since the usual ones overloaded both commits last time.
Three changes between these commits are on a booking's path: one room for all peers' large answers, a member's link that gives way after a long step, and [a client that slows its resends amid late answers](../decisions/repeats-in-an-overload.md).
Other fixes came with them, and they were measured only together. Each cell has the median and the range. Waits are in ms, and CPU is in µs for a commit at each peer.

| | a584d2d | ef5b93b2 |
| --- | --- | --- |
| 4 peers at 100: p50 | 135 (132 to 136) | 135 (135 to 135) |
| p99 | 237 (234 to 241) | 234 (234 to 234) |
| CPU | 1,104 (1,002 to 1,110) | 1,054 (1,016 to 1,064) |
| 16 peers at 100: p50 | 148 (141 to 153) | 145 (142 to 145) |
| p99 | 251 (242 to 255) | 245 (242 to 246) |
| CPU | 799 (730 to 819) | 776 (734 to 785) |
| 4 peers at 20,000: committed | 18,693 (17,978 to 19,080) | 18,898 (18,377 to 19,098) |
| p50 | 367 (281 to 557) | 395 (274 to 469) |
| p99 | 1,032 (422 to 1,212) | 799 (414 to 1,343) |
| CPU | 58.5 (58.1 to 59.1) | 57.1 (56.6 to 58.2) |
| 16 peers at 12,000: committed | 11,032 (10,481 to 11,449) | 11,236 (10,819 to 11,457) |
| p50 | 436 (299 to 623) | 485 (297 to 618) |
| p99 | 1,180 (483 to 1,925) | 1,434 (442 to 1,679) |
| CPU | 37.6 (35.7 to 39.3) | 36.9 (36.2 to 38.1) |
| gateway: a read that names no height, p50 | 303 (301 to 307) | 301 (301 to 302) |
| a read that names a height, p50 | 3.3 (2.9 to 3.9) | 3.5 (2.8 to 3.7) |
| a booking of plain keys with a fallback and no request key, p50 | 511 (505 to 517) | 507 (504 to 517) |
| a keyed appointment at one door, p50 | 507 (502 to 507) | 505 (505 to 509) |
| the same again, p50 | 6.7 (6.4 to 6.9) | 6.7 (6.4 to 6.7) |
| keyed, at any door, p50 | 505 (503 to 508) | 507 (507 to 509) |
| no request key, at one door, p50 | 524 (512 to 525) | 518 (515 to 548) |
| no request key, at any door, p50 | 509 (509 to 510) | 508 (504 to 511) |
| the cores' wait for their host, s | 91 (55 to 122) | 87 (56 to 103) |

**No cost showed.** No median here is worse than the worst old run. In every run the check passed, and no booking failed or ended unknown.

**But the host was busy, so a loss of a few percent is not ruled out, and the waits at the high rates settle little.** The cores waited 55 to 122 s for their host in each run of 37 s, where a quiet host gives a few seconds.
At the high rates the new p50 is 30 to 50 ms longer, and with 16 peers the p99 is 250 ms longer. But the old commit's own p50 varied twofold, and its p99 up to fourfold.
The host grew quieter as the runs went on, and the new commit ran second in each pair, so its slightly better rates and CPU are not a gain.

The last pair is the fairest, with waits for the host of 55 and 56 s. There the high rates were within 0.1% of each other, and the p50 was 281 and 274 with 4 peers, and 299 and 297 with 16. That is only one pair.

The script provokes no large answer, flood or lasting overload, so this is not what the three changes cost when they act. The highest rate was not measured, and these rows cannot be compared with those at 38,000 and 20,000 above.
