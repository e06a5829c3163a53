# Six separate tests of release 0.3.0 and of its fixes

Each test was by a model that had written none of the code under test. It ran the programs as separate processes, through the interfaces that users and operators have. Most finds have a script, and a control that passes with the trigger left out.

## Release 0.3.0

Three tests of about an hour each ran a release build of b5df0063, while the bugs that were already known were being fixed.

| part | finds | what they were | what became of them |
| --- | --- | --- | --- |
| the clients, and a record of their requests | 8 | Under leases, a repeated stop said `booked` of an evicted door, and a keyed trip was `taken` though it fitted. A feed said `caught_up` before a stranding. Five were smaller | Seven are fixed, [with trips](../bugs/freight/trips-and-runs-that-were-repeated.md), [syncs](../bugs/freight/what-a-sync-said-of-itself.md) and [feeds](../bugs/freight/strandings-had-fifteen-judges.md). A denied trip still names no stop |
| the operator's tools | 6 | All follow a recovery. Shards, histories and receipts stayed lost though dropped peers came back with the blocks. One lost block stopped a webhook, and left a keyed repeat `unknown` | [Three are fixed](../bugs/recovery/blocks-that-were-given-up.md). The webhook now names its cause, and still stops. The last blocks still take a shard's older rows with them, and a recovered log [cannot prove its successor](../bugs/recovery/recovered-log-cannot-prove-its-successor.md) |
| the core | 3 | An archive was not refilled from former offices. A keeper that keeps its links and never answers stopped the roll call. Health failed for under a second after keepers had moved | All are [open](open-after-0.3.0.md) |

The record added TLS, nginx, granted kiosks, leases, generated keys and an exact model of pallets. It reached 45 of the 141 promises that no record had reached, many by one directed case, and three of those were broken. No fault was planted to test its new checks.
It also showed two edges of the guide's nginx: a request key of 4,200 bytes gets 502 for a write that is saved, and a load named `../../../../x` gets 400.

## The fixes

Three tests of 30 minutes each read the changes up to bef6492f, and tried to break that build. A find is a regression if release 0.3.0 does not have it.

| part | finds | regressions | the worst |
| --- | --- | --- | --- |
| stops, and the judge of gifts and marks | 9 | 2, and one variant of a third | Four ways for an earlier request to overtake a stop that was "in step": a sheet that had lost its turn, a cancellation by id, a restart in a stall, and the TypeScript client's own repeat. A modified owner could make an honest holder waive the judge's rules, which gave a stop two doors |
| sheets, lists and memory | 13 | 7 | A merged row three lines tall booked three doors. A heading that was an uncalculated formula dropped its column, so a rejected load was booked. A workbook of 154 KB held up every batch, and two other small files still ran a peer out of memory |
| the operator's tools, the upgrade and the console | 8 | 7, counting faults in new words, buttons and paths | Two ways for an interrupted revocation to leave a thief a sealing key. A new button shared an internal column with the facility's owner. A keyed sheet that was under way at the upgrade was refused for good |

That last find was made by two of the tests. The entries on [the judge](../decisions/one-judge.md#what-a-separate-try-at-breaking-it-found), [stops](../decisions/one-order-for-a-stop.md), [workbooks](../bugs/freight/workbook-lost-its-types.md), [batches' keys](../bugs/freight/batch-key-and-its-rows.md#what-is-left) and [revoked keys](../bugs/keys/revoked-keys-came-back.md#what-was-tried-against-it) have the second fixes, and the [known issues](../../docs/known-issues.md) have what is open.
**No separate test has tried those second fixes,** nor the fixes that came after bef6492f, such as the one verdict on strandings and those of [passing faults](../bugs/network/passing-faults-cut-a-peer-off.md).

## What held

- Searches, pages, owners' lists, calendars, `visits.csv`, reports and the stranded list all agreed with look-ups, in four runs of 1,200 to 10,700 appointments. Those had edits, moves, holds, bulk evictions and changes of zone, with the index and without.
- Each of 67 long answers over 14,000 appointments was complete, under 1,200 moves and edits and with peers killed or paused. Some were read slowly.
- Of 216 keyed batches, which were first sent to either release, whole or half, and then with other shared or private columns, none booked a row twice.
- No fault showed in the tickets of checks with no key, or with a token that was revoked in the middle of a sync or a batch.
