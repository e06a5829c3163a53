# Reading a page of claims in one round trip

## The problem

A booking must read its facility's plan, its lanes' names and one or two pages, at the height of its other reads. The old listing had no end bound, so it
read up to 500 rows past the page. It took one folder, and brought every unfolded run each time. A flood of rows could be skipped only by asking again.

## The options

| choice | taken | not taken, and why |
| --- | --- | --- |
| skipping a flood | the keeper and the reader run one *sieve* over the same rows, so the gaps need no field in the proof | the reader pages and asks again after each flooder: a round trip for each, and a receipt would hold a conversation |
| runs that the reader knows | the reader keeps a range's rows and names their height, and is shown only later runs | keeping runs' Bloom filters, as reads of keys do. A filter says nothing of a range, so every run must still be opened. By arithmetic it saves 25 of 200 bytes a run among 1,024 shards, and nothing where runs have over 512 rows |
| one height | the first answer fixes it, and a later answer serves if its rows show the earlier height | asking again whenever heights differ. Pages never change, so that is needless, and it fails after 64 blocks |

## What it costs

Bytes of keepers' answers for a new client's first two bookings in one page, from `a_flood_is_read_once_and_only_as_far_as_it_counts_and_not_at_all_once_it_is_evicted`:

| the page has | first booking | second |
| --- | --- | --- |
| one rival's appointment | 2,394 | 1,595 |
| a flood of 16,384 rows, which is all that count | 2,150,703 | 1,596 |
| twice that flood | 2,151,341 | 1,211 |
| the same, evicted in bulk | 3,595 | 1,843 |

The sieve alone gives the third and fourth rows, and the kept ranges alone give the second column.

## What is left

- A flood is bounded, and not free. Its 2 MB are read again once the shard has been folded past the reader's last look, and every booking replays all the rows that count.
- A watch still takes one whole folder. So a broker's feed downloads what any owner writes about it, and drops the rows that touch none of its claims. To watch only the owners
  that it deals with, it would have to list all its claims ever, since its own copies are sorted by day.
