# The top rate on one machine

With [the coded payload](../decisions/payload.md), 4 peers were slower than on 28f5b08, and 16 could not hold 25,000 bookings a second. "Before" is d58aeb9. All figures are from
`scripts/measure` for 10 s on 12 cores of a Xeon VM with AVX-512 IFMA, while others loaded its other 20. Shares are of all the CPU that 16 peers and the load used at 22,000 to 25,000 a second.

## Why the coded payload was slower

At 31,000 a second among 4 peers, the median was 222 ms before, and 190 on 28f5b08. We had guessed at the signature checks of the batcher and the leader, and at sealing too early. Both were wrong.
The old path decoded and checked each batch as it came. Now four steps follow one another once a payload is sealed. For 6,200 bookings, halfway through the changes below:

| the leader encodes | a seat decodes | checks signatures | decides |
| --- | --- | --- | --- |
| 7 to 10 ms | 4 to 6 | 5 to 8 | 20 to 32 |

| tried and undone | 4 peers at 31,000, p50 in ms | |
| --- | --- | --- |
| Sealing later, by as much as a round has to spare | 203 and 197, against 206 and 196 | It moved 20 ms from the wait for a block to the agreement. A payload had hardly lain idle |
| A batcher's checks 4 ms apart, and not 8 | the same runs: the second pair had it | Nothing that we could tell from chance |

So we made the four steps cheaper. Checking signatures while the block is being decided would save their 5 to 8 ms where a core is idle. We did not build that: a vote would then wait on a flag and not on a type,
and in a large pool the payload is checked a round ahead anyway.

## The bottlenecks, in the order found

No function had 3% of the profile. Seats' jobs were 35%, the load 27% and keepers 20%. The changes were measured in three groups and not one by one, so each share is what the cost was before.

1. **Copies of one to three bytes** were a quarter of all the time in `memmove`. Each hashed message was encoded into a slice, which takes only what fits, so even a field of fixed size became a call, and that call
   stalled on bytes that had just been stored. Messages now go straight into a vector.
2. **Deciding missed the cache at every turn.** Transactions lay scattered, and were judged in the lot's order. A batch now decodes into a few shared buffers. Each transaction is judged as if alone, in the payload's order,
   and only those that share a key or a listed folder with another are judged again in the lot's. No verdict changes, and a test holds them to a serial model. The first two changes together took deciding from 19.6% to 17.2%, and hardly showed in a peer's total.
3. **Each read's answer woke a writer, and was its own write.** Threads that only move messages were 8.6%. While more reads wait, a keeper now holds its answers for up to 0.5 ms.
4. **Keepers that no one reads from still hashed every run's trie**, only to fold it. A fold now takes just the paths.
5. **Sorting** marks, rows, outcomes and lots was about 2%. All are sorted by a hash, so its first bits now place them. A list finds its rows by the branches that its proof needs, and the paths of signature batches are hashed together.
6. **Rebuilding the window's index** seems to be why one round in a rising load took 87 ms to decide and not 32. An index is now sized for the whole window as soon as three blocks show the load. With 3 to 6, a peer's CPU fell by about a sixth.
7. **A read of the newest block was still looked up in the window**, where nothing can be later. That is most reads where rounds are quick, and few in a large pool. With it came reading a transaction's parts in registers.

Huge pages did not help this time either: a peer took 24.2 µs a commit with them and 22.2 without.

## The race

28f5b08 and the result ran in turn, three times each. Each cell is a p50 and a p99 in ms. Every history passed `check`. About 4% of what is offered is not counted as committed, since some slots are taken and the last receipts come after the 10 s.

| peers | offered | 28f5b08 | now | committed a second, now | a peer's µs a commit: 28f5b08, and now |
| --- | --- | --- | --- | --- | --- |
| 4 | 31,000 | 190, 303 / 196, 307 / 197, 309 | 194, 303 / 197, 305 / 201, 311 | 29,759 / 29,684 / 29,702 | 38 to 39, and 30 to 33 |
| 4 | 48,000 | 261, 492 / 303, 778 / 295, 590 | 276, 438 / 252, 410 / 258, 399 | 46,269 / 45,958 / 46,311 | 31 to 33, and 28 to 29 |
| 16 | 15,000 | 221, 334 / 204, 313 / 213, 322 | 216, 340 / 195, 303 / 201, 311 | 14,320 / 14,332 / 14,598 | 24 to 28, and 21 to 25 |
| 16 | 27,000 | 537, 1,016 / 356, 1,360 / 473, 1,638 | 270, 422 / **330, 1,761** / 293, 451 | 25,854 / 24,254 / 25,785 | 21 to 23, and 17 to 19 |

In the second turn of the last row, 1,564 operations failed now and 34 on 28f5b08. We did not find out why. Nothing failed in any other run. Offered 60,000, four peers are overloaded on either build.

On one core, `budgets` gives **3.6 and 3.7 µs** to decode and decide a booking, where the same runs of d58aeb9 gave 4.7. The budget is 3.

## What is left

- **The load is no cheaper**: 107 to 153 µs a commit, and nearly half of the CPU with 4 peers. Checking reads is an eighth of it, the allocator about as much, the kernel a tenth and signing a twelfth. The rest is cache misses in hundreds of functions.
- **Deciding** is 30% making runs, 12% the window's index and 12% finding each signer and its broker's name in the registry. A flat table of names would save perhaps 5%.
- **A delta** is 95 bytes a booking in blocks of 7,600, and takes 0.5 µs to apply. Outcomes are 38 bytes, and go only to batchers. The rest is nearly all marks, which are random but for their order. By arithmetic, the best
  code for a sorted set would save 12 to 14% of those, so we left the format alone.
