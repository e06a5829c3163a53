# The manual, read against the program

A model that wrote none of the manual had under five minutes for this check, so **much of it was not done**.

## What was read

These were compared with each other: README.md, the newest release's part of CHANGELOG.md, the promises, both pages of known issues, ARCHITECTURE.md,
the guides on the office, the runbook, recovery, membership and programs, the reference on plain keys, and the ledger's design.
So were the "What is left" sections of the bug files that have changed since 9647447a and that no list links.

Each flag in the README, the changelog, the guides and the reference was looked for in the program's help. Those that it lacks appear to be other tools'.
Only two statements were checked against the source, and no peer was run. The other guides, reference pages and design pages were not read.

## What was found

- Two hangs were listed among the milder issues: a peer that never gets past a lost epoch, and a sleeper that never catches up. They are now under the hangs.
- So was a wrong answer: two gateways post one stranding with different heights, or under two ids, though the office guide promises one id. It is now under the wrong answers, and README.md names it.
- One open bug was in neither list: a request key's digest has a barred broker's name in lower case. `set_barred` still does that. It now has a row, and a line in README.md.
- The file on "certified at height 0" said that plain keys still had the old words. `Answer::says` has the new ones.
- The office guide left out one cause of a 503 from `/v1/health` that the changelog has: the peer has seen false rows certified.
- README.md named every other listed loss and wrong answer.

The office guide and the runbook were also shortened, to leave room under the limit of 16,000 bytes.

## Leads

- The runbook says that installing the new program "changes nothing in a peer's folder". It may write notes there, such as `data.note`.
- A facility's feed that gives two bookings one id and sequence is listed as a security hole, since it takes a modified client. It could also count as a wrong answer, which README.md would have to name.
- [Every journal lost](../bugs/storage/every-journal-lost.md#what-is-left) admits that a pruned log cannot be recomputed once every member has also lost both spares. Neither list has that, and the runbook's "even if every voter's journal is damaged" does not mention it.
