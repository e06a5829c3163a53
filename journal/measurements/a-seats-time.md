# A seat's time for an appointment

## The problem

Decoding and deciding an appointment took 19 to 22 µs, against a budget of 15. At 40,000 a second a block has 8,000, so that is 160 ms of a 200 ms round.

## Roofline

An appointment is 346 bytes and three rows. It needs about 30 blocks of BLAKE3, at 40 ns each in lanes and 150 ns alone, and about 20 dependent cache misses at 100 to 150 ns:
the signer, two accounts in a binary trie, the page, and its own decoded claims, which the lottery visits out of order. That is 5 to 6 µs.

A profile of `budgets 8000 1024 3 60` split deciding as follows.

| work | share |
| --- | --- |
| the index of pages: adding a block, forgetting one, and look-ups | 27% |
| spelling the rows, and building the runs | 20% |
| granting takes, apart from the index | 13% |
| rights, the registry and ordinary reads | 10% |
| marks | 9% |

The index was a persistent B-tree from a page's mark to a shared slice. The window had 300,000 pages, and a block touched 15,000, so it copied nearly every leaf.
Each copy raised the reference count of every slice in that leaf, and each of those is a cache miss.

## What was tried

The three builds ran side by side on a busy Xeon, twice. Figures are µs for each appointment.

| | decoding and deciding | a member off duty |
| --- | --- | --- |
| the B-tree | 23.7 / 23.2 | 5.7 / 5.5 |
| **16,384 flat buckets under two levels of pointers** | 20.4 / 20.0 | 3.3 / 3.3 |
| also hashing a page once for its take and its row, inlining the spelling of keys, and sizing one set ahead | 19.8 / 20.4 | 3.2 / 3.3 |

The buckets were kept, and change no verdict. The last row gained nothing that could be measured, and was dropped.

Doing without an index was worked out and not built. Each block's footprints are sorted already, so a take could search the blocks since its read, and no page would ever be copied.
But a liar's full block of wishes that read 64 blocks back would take over half a second, so it would need a second budget of look-ups in the rules.

## What is left

The budget is missed, and the hardware does not excuse that. No one step now has over a quarter of the time. The next things to try:

- Work out the refusals, the largest grants and the pages' marks in the payload's order, where memory is read in sequence and hashes fill lanes. About 14% is spent on those, in the lottery's order.
- Look accounts up in an array. The trie takes 5%.
- One booking in a page that a liar has cut into millions of pieces still copies that page, now once a block and not twice.
