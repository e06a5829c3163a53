# How much freight grew with the fixes to release 0.3.0

The aim was that `crates/freight` should end no larger than it began. **That is missed:** without its tests it went from 29,464 lines to 32,837, which is 11% more.

These are lines of Rust, with comments and blank lines, at b5df0063 and at a43d2d35. Test files and each file's closing test module count as tests.

| area | before | after | more | what that bought |
| --- | --- | --- | --- | --- |
| `ops` | 10,190 | 11,176 | 986 | [One reader for every list](../decisions/what-a-request-may-cost.md), at one height and in bounded memory. [Fences](../decisions/one-order-for-a-stop.md) for stops, a [binding](../bugs/freight/batch-key-and-its-rows.md) for a batch's key, and [strandings that have no note](../bugs/freight/strandings-had-fifteen-judges.md) |
| `sheet` | 1,195 | 2,090 | 895 | [A workbook's typed cells](../bugs/freight/workbook-lost-its-types.md), with its number formats, merges, hidden rows and formulas, and bounds on its parts. [Cells that contradict their row](../bugs/freight/cells-that-said-otherwise.md) |
| `replay` | 2,929 | 3,489 | 560 | [One judge](../decisions/one-judge.md) of gifts and marks, and one verdict on strandings |
| `rules` | 5,312 | 5,727 | 415 | A [dry run by the real run's rules](../bugs/freight/a-syncs-dry-run-was-a-second-implementation.md), a stop that [remembers its owner's moves](../bugs/freight/a-sync-undid-the-owner.md), and [which row may adopt a door](../bugs/freight/a-sync-took-another-trucks-door.md) |
| `state` | 570 | 838 | 268 | The order of one handle's requests for each stop |
| `fetch` | 3,264 | 3,379 | 115 | Cutting a long range into strides |
| the rest | 6,004 | 6,138 | 134 | Among small changes, text that no spreadsheet [takes for a formula](../bugs/freight/formula-after-a-semicolon.md) |
| tests | 2,022 | 2,260 | 238 | |

## What was deleted

The diff of `src` adds 5,804 lines and removes 2,193.

- `replay/moves.rs`, `replay/swept.rs`, and most of the judging in `replay/appointment.rs` and `replay/stretch.rs`. Six places had decided for themselves what a gift or a mark means.
- The separate answers to "is it stranded?", of which a review had counted fifteen.
- `foresee_stop` and `place_without`, which were a sync's second implementation, and its limit of 64 rounds.
- `to_csv`, which turned a workbook into text.
- `search_days`, `search_pages` and `visits_on`, which each read a whole range at once.

## Why it did not shrink

The largest parts replaced nothing. Release 0.3.0 had no order among a stop's requests, no types in a workbook's cells, and no bound on what a list holds. And a workbook's former reading has to stay beside the new one, since it names what 0.3.0 stored under request keys.
Where one function did replace several, as in `replay`, the area grew all the same.
