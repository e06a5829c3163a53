# An index that only proposes

## The problem

Among 150,000 appointments, finding one load took 3.4 s, and a list by state took 6 s and 1 GB. Every search listed all of the broker's copies of its claims. A row in the log for each load would make every booking larger, and could not find part of a field.

## What we chose

The gateway keeps an entry for each appointment: its start, facility, state and folded words. A search takes candidates from those, reads each with proofs, and chooses among them with the function that every list uses. So a wrong entry cannot add a row.

The hard part is never to leave one out. An appointment's start, load and state change in only three ways.

| change | how a search covers it |
| --- | --- |
| a row in the broker's folder of copies | The search proves that folder's changes from the index's height to its own, and reads every appointment that they touch |
| a hold lapses, or a queued claim stands because a rival left | Such entries are listed apart with the time from which they are in doubt, and are then always read |
| an owner changes the facility's time zone, which moves the day | Entries have only the instant. For those within 14 hours of a range's end, the search reads the facility's plan |

An entry may be newer than a search's snapshot, and would then hide what was true at that height. So the index notes its newest height before it stores entries, and a search reads no lower.

## What else we weighed

None of these was built.

| option | why not |
| --- | --- |
| Feeding the index from the feed of changes | That feed replays every revision, polls plans and writes notes of strandings. From far back it rebuilds the whole federation's blocks. The index needs only the newest revision, so it shares just the step from copies to ids, and lists the folder again when it is over 256 blocks behind |
| SQLite with FTS5's trigrams, under SQLCipher | A large C build with OpenSSL, on three systems, for one table |
| All words in memory | By arithmetic, 300 MB among 2 million, for a laptop that searches twice a day |
| A Bloom filter of trigrams for each block | Loads and purchase orders are mostly digits, and a block of 300 entries has nearly all 1,000 trigrams of those |
| Waiting for the index to reach the search's height | A search would wait for the index's own reads and its disk. Reading the difference costs one proof |

Entries lie in order of start, in blocks of up to 30 KB in redb, each under AES-GCM. A search decrypts the blocks of its days, looks for its text in the raw bytes, and parses only a block that has it. It stops once a page is full.
redb checks its checksums only after a crash, so each block names the next one, and a missing block is an error and not a shorter answer.

## What we measured, and got wrong

[The figures](../../docs/performance.md#search) are of an optimized build with 64 codegen units, beside a load of 35 to 55 on 32 cores. A throwaway script booked trips of ten in random order of days. The gateway's memory was 560 MB before the index and 535 after among 150,000, and 765 and 794 among 2 million.
A search that finds nothing scans every block, which takes about 0.13 s among 2 million on one thread. So the aim of 0.2 s holds there only while few are found. A scan on several threads is the next step.
`scripts/searches` was written to time this again on a quiet machine, and **has not yet finished among 2 million.** Its first version built the index while it booked. Two runs outlasted 420 s, and a third ended on a connection that was reset, which was not traced.
The present version repeats such a call and builds the index afterwards, and has run only among 5,000.
Ten searches for a load at once took 0.1 s among 150,000, and 0.3 s among 2 million. One search by the command line took 0.06 and 0.29 s. Python's index in memory was not timed.

Our generated histories passed while a quiet broker's search took 4 s, since they ran on a paused clock and checked only rows. A keeper holds a question about changes until there is one, unless the reader is over 16 blocks behind.
A separate reading and trial found that. A search now asks from 18 blocks back, and drops the rows that it has. The same review found that an owner's gate could spell out its firm's private fields by `q`.

## Who made a change

A row names the peer that signed it, so that half is free. A token's name could go in the sealed load, but a move or a cancellation seals nothing, and every booking would pay for it. It could go in the offer's nonce, but a history would then need each block's body.
So the gateway notes the position of each transaction that a named token's request has committed. That is lost with the disk, and a history then leaves the token out.
