# Where a peer's memory goes

A busy peer of 4 or 16 took 440 to 930 MB, and in overload it grew for 40 s. Those peers are seats and also keep every shard.

## The profile

A throwaway wrapper round the allocator noted a stack for every 256 KB, and wrote out what was still live each 5 s. These are single runs on an Intel Xeon VM:
one of 4 peers, near the end of a minute at 31,000 a second, in MB.

| | 9266307 | storing sooner |
| --- | --- | --- |
| layers: folded rows that the disk did not have yet | 240 | 41 |
| runs' rows | 89 | 41 |
| unfolded runs' tries | 59 | 54 |
| trees' branches, which grow with the store | 124 | 117 |
| outcomes | 68 | 35 |
| the window | 18 | 18 |
| all that was live | 665 | 364 |
| resident, less the program | 869 | 544 |

We had suspected queues, batches in stock and bodies. Together they were under 20 MB.

## What changed (5da2f89)

**The disk was kept older than the oldest height served**, so 64 blocks of rows and up to 20 s more lay over it in memory. Now it takes a tree 8 blocks after the seats have
certified it. Every row carries its height, so an older tree is read by leaving out newer rows and putting back those that they replaced. Bookings replace few.
A shard with over 256 KB to store does so at the next flush, which costs its worker about a fifth more time.

**Runs leave memory** once the disk has them and they are 32 blocks old. A read or a watch that reaches further back has them read again, and they then stay for 64 blocks.
The same 64 heights are served as before.

**Outcomes** are kept for 96 blocks once they pass 8 MB, and not for 256. Older ones are proved from the blocks' pieces, as they always were after that.

It cost no rate. The two commits ran in turn for 30 s on a 32-core AMD EPYC VM, each federation on 12 cores with its load. Its host was busy in the first turn.

| | | committed a second | p99, ms | a peer's µs a commit | largest peer, MB |
| --- | --- | --- | --- | --- | --- |
| 4 at 31,000 | 9266307 | 28,842 / 30,219 / 30,303 | ∞ / 565 / 647 | 58.6 / 53.1 / 53.5 | 781 / 745 / 742 |
| | 5da2f89 | 30,001 / 30,198 / 30,242 | 1,417 / 557 / 446 | 54.2 / 53.8 / 53.5 | 532 / 522 / 513 |
| 16 at 14,500 | 9266307 | 13,685 / 14,105 / 14,167 | ∞ / 672 / 807 | 42.1 / 38.4 / 38.6 | 418 / 398 / 395 |
| | 5da2f89 | 14,113 / 14,123 / 14,116 | 1,139 / 807 / 852 | 39.2 / 38.7 / 38.8 | 308 / 290 / 282 |

## What did not work

Neither was landed.

- **Larger pages for old trees** took the branches from 95 MB to 80. Packing the lowest branches (97dd2de) did more, and for the newest tree too.
- **Giving freed memory back sooner.** The allocator holds about 190 MB more than is live. With a delay of 100 ms and not 1 s, the largest of 16 overloaded peers took 581 MB and not 607,
  with 2.4 times the page faults and 9% less goodput. With no delay, 4 peers no longer held 31,000 a second. Each is one run.

## What is still missed

On 479ff7e and the EPYC, one run each: after a minute, one of 16 peers at 14,500 a second took 315 MB and one of 4 at 31,000 took 613. Eight peers with eight shards each, on all 32 cores,
committed 40,167 a second for 45 s at a p99 of 348 ms, and the largest took 393 MB. The aim is 300. We have no profile of that run.

**Overload.** On the Xeon, what was live apart from the branches stayed between 200 and 270 MB from the 15th second on, while the branches went from 4 MB to 90 as the store filled. The largest peer took
345, 504, 516, 566, 567 and 607 MB in each 10 s (5da2f89). On the EPYC it [rose to 800](../decisions/races.md). All that is left is bounded in blocks: 32 and more unfolded, 64 in the window, 96 of outcomes.
We supposed that blocks there grow long and large, and those with them. They did, and [a swamped client now prevents that](../decisions/races.md#why-overload-grew-and-what-bounds-it-now). The branches still grow with the store, by about 1 MB a second.

## The allocator's pages (81585bd)

One of 8 overloaded peers with eight shards each was resident in 446 MB, of which 178 were live. The allocator's own map showed where the rest was: each thread keeps a page of 512 KB for each size of
object between 10 and 80 KB, on memory that has been used before. Their size is fixed when it is compiled. These ran side by side on the Xeon while it was busy, for 40 s, once each, and give the largest peer in MB.

| pages | 8 peers at 8,000/s | 4 peers at 5,000/s | their µs a commit, in all |
| --- | --- | --- | --- |
| as they were | 209 | 240 | 347 |
| **half** | 156 | 191 | 334 |
| a quarter | 131 | 167 | 345 |

The smaller ones in the last two columns also keep no statistics, which we did not use. Half is what the allocator has on 32-bit machines, so we went no further. Its debugging build asserts that on 64-bit ones
a thread's record fits in a small page, which it then does not. With that one assertion removed, 4 peers ran for 40 s under all the others. Only x86-64 Linux has the change, and only when built with this repository's `.cargo/config.toml`.
Collecting more often and keeping no full pages, together with a quarter of the delay, saved 35 MB of 426 in one run, and was not landed.

After 30 s on 81585bd, one of 16 peers at 14,500 a second took 234 MB, and one of 4 at 31,000 took 480. The eight peers were not run again at 40,000 a second, for want of a quiet machine.

## An idle peer

`scripts/idle`, on the EPYC, with one run of each. The share of a core is the median among peers outside the pool, from 30 to 60 s after they were ready.

| | peers | share of a core | resident, MB | its own, MB |
| --- | --- | --- | --- | --- |
| **479ff7e** | 500 | 0.24% | 25.7 | 4.9 |
| | 2,000 | 0.26% | 27.2 | 6.4 |
| headers wait up to 4 s (5810e4a) | 500 | 0.19% | 25.6 | 4.8 |
| empty headers wait until there are eight (never landed) | 500, on a busy host | 0.24% | 25.5 | 4.8 |
| | 2,000 | 0.18% | 27.0 | 6.3 |

Three quarters of the memory is the program's code, since the kernel maps far more of it than is run. Compiling the commands for size took about 1.5 MB off. One unit of code generation for each
of our crates took 4 more, but a build then takes minutes longer.

On the Xeon such a peer took 0.10% (9266307), and about 60% of that was pairings. They are cheaper several at a time, but a header that waits makes the peer's own status stale, and at 5 s that calls the log stuck.
So we kept 1.6 s, and 0.2% is missed on the EPYC. A longer wait needs the status to open the headers first. None of these runs lasted until heartbeats are renewed, which will make more blocks.
