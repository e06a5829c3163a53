# A second reading of deciding on several cores, and of one round of reads

Three changes removed work that had made answers plainly right. A transaction with claims is no longer always judged again in its block's order.
Readers trust filters, deeds and headers where they used to open runs and ask keepers. And a registry keeps its lines of stake from block to block.

## What was tried against it

| promise | how | result |
| --- | --- | --- |
| No transaction misses an earlier write, or conflicts without one | `ledger/serial.rs`: 2,100 small random blocks, across recoveries, and 300 under version 1, against a model that runs one transaction at a time. They mix takes, evictions, plans and deeds with guarded writes and choices. They read plans, listings, deeds, folders, and rows that their own block may write, under labels such as `plan` and `a.h.` | Held. It fails if readers of a plan that the block saves are not judged again |
| Cached lines of stake change no root | `ledger/stake_lines.rs`: 750 blocks of stake changes, refused resolutions, departures, resignations and revocations, each against a registry decoded from its rows | Held. It fails if a departure keeps the lines |
| `Column` gives BLAKE3's digests | every length up to 2,049 bytes, and every tree of up to 190 chunks | Held |
| A lying keeper is passed over | answers of a height that the member has no header for | **Broken**, see below |

These were only read, and no fault was found: packed footprints, the lower weights, the batch decoder, `for_seats` (its one caller takes the same seats' share at once),
filters (writers and readers derive a reserved row's probe from the same folder hash), `Placement`, scans that follow a deed, the cache of sealing keys, and `imported_real_rows`.
Blocks of version 1 were not compared byte for byte with the last release's.

## A liar that won every race

A member passes on an answer that it cannot check. It also counted that answer as the winner of its race, and a made-up answer takes no time.
So a lying second keeper put the honest first keeper behind itself for five minutes. If it named a height over 32 blocks ahead, the member refused the client as "behind" and dropped the honest answer.
Now only a checked answer changes the ranks, and one that is too far ahead counts as that keeper's refusal. No client ever took a false answer.

## What is left

- A liar that is already first stays first, if it names a height just above the member's tip. So does one that spoils the header beside a true proof, which members do not verify. Each costs the client a second trip. A client could report the bad answer, but then a client could have honest keepers blamed.
- `marked_name` ignores a row's generation. So if heights start again after a restore, a transaction that names an old claim's row as read conflicts with any write in that row's folder. Freight names no such row. This was found by reading.
- The test of a day that is read while its appointment moves no longer spans two heights, since one proof now has the deed, the plan and the page. `a_list_of_appointments_is_held_to_the_plans_of_its_own_height` still does.
