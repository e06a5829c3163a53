# The manual, read against the program

A model that wrote none of the manual had under five minutes for this check, so **most of it was not done**.

## What was read

README.md, both pages of known issues, the office guide, the runbook and the newest lines of CHANGELOG.md were compared with each other.
No statement was checked against the source or a running program. The promises, the other guides, the reference, the design pages,
ARCHITECTURE.md and the journal's "What is left" sections were not read.

## What was found

- Two hangs were listed among the milder issues: a peer that never gets past a lost epoch, and a sleeper that never catches up. They are now under the hangs.
- So was a wrong answer: two gateways post one stranding with different heights, or under two ids, though the office guide promises one id. It is now under the wrong answers, and README.md names it.
- The office guide left out one cause of a 503 from `/v1/health` that the changelog has: the peer has seen false rows certified.
- README.md named every other listed loss and wrong answer.

The office guide and the runbook were also shortened, to leave room under the limit of 16,000 bytes.

## Leads

- The runbook says that installing the new program "changes nothing in a peer's folder". It may write notes there, such as `data.note`.
- A facility's feed that gives two bookings one id and sequence is listed as a security hole, since it takes a modified client. It could also count as a wrong answer, which README.md would have to name.
