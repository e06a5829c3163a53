# Thirty contradictions in the documents of 9647447a

A separate reading of the documents against each other found these. Each was settled for the safer promise, unless this journal shows that the promise cannot hold.

| what disagreed | how it was settled |
| --- | --- |
| 40,000 transactions a second, against the measured rates | The README says that the goal is not reached |
| Logarithmic joining, against walks of every epoch | [Leaps](../bugs/membership/votes-outlast-their-voters.md) keep the promise in most cases. The rest are known issues |
| Progress on contended keys, against starvation | [Turns](../decisions/turns.md) and owners' pauses. What a modified client can still do is a known issue |
| Any broker may book, against bars | Bars are meant |
| Restored images: "not yet met", or a limit | A known issue, among the losses |
| A booking "cannot disappear", against evictions | Evictions are meant, and are never silent. The README now has the requirement's word |
| "No loss is silent", against lapses, and against evicted pallets (two) | The program changed: feeds and webhooks tell of both |
| An owner evicts "at any time", against three exceptions | The promise names what seats forbid, and what only gateways spare |
| Whether an old disk is a faulty seat | It is not. OpenAPI said otherwise |
| What the scope `read` includes (two) | It writes nothing, and sees no tokens or webhooks. The help and OpenAPI were wrong |
| Status 200 "whatever became of it", against 409, 503 and 504 | The sentence meant that 200 is not "saved", and now says so |
| A refusal in 1, 5 or 7 s | The promise is 1 s, and the miss of up to 7 s is a known issue |
| The p99 amid liars is missed for ten seconds, twenty, or at each epoch | Ten. The tests of later bookings pass |
| `denied` is final, against a closed log | It is final in that log. To store it would keep the request from the successor, which loses the booking |
| A repeat gives the first result "at any time", against `unknown` after a revocation or a restore | A thief may have written the marker, and an export has no transactions. So the repeat does nothing more, and says `unknown` if no row bears the result out. OpenAPI now says so |
| A ticket of any age, against 128 blocks after a recovery | A recovery is outside the first promise. OpenAPI now says so |
| A `min_height` read in a stall, at a peer that has just started | Refused, which is the safer. The runbook was unclear |
| A revoked peer's seats: two epochs or three | The present one and two more |
| An expelled broker's doors beside an inherited booking | Free, in protocol version 3 |
| Receipts with only the genesis file, against 256 epochs | Leaps keep the promise in version 3. The rest is a known issue |
| `evict-all` with some remaining | It exits with 6 |
| The column `hold_seconds` | It is read. OpenAPI left it out |
| Health on a closed log, and at a kiosk | It fails on a closed log. A kiosk is healthy while it can read |
| When the way back from an upgrade ends | For each peer, when it is told to be ready |
| Whether `dock/` is open | Only in a test federation |
| Which bookings miss two time bounds | The tests with a proof of freshness pass, but for a federation's first ten seconds |
| Which promises have outside runs | The column was brought up to date |
| Slips in the glossary, the changelog and the count of recorders | Mended |

Seventeen sentences of this journal called a test "expected to fail" that had since passed or been removed. They now say which.
