# The outside check of stops, visits in motion, search and roll calls

Stops, [an owner's move](../decisions/an-owners-move.md), the index, [the waitlist](../decisions/waitlist.md), [kept dates](../decisions/kept-dates.md), [roll calls](../decisions/roll-calls.md) and [packed epochs](../decisions/packed-epochs.md) had each been reviewed alone.
A checker who wrote none of the code numbered [their promises](../../outside/promises.md#stops-visits-and-search), wrote [a workload and a checker](../../outside/freight/README.md#visits-in-motion) for the first four, and ran real peers on four cores of a busy machine.

**It found one loss and five wrong answers.** None needed a fault or a modified client, and each lay where an owner's move or a mark met another feature. All six have fixes, and the last of those was not run here.
No door went twice, no stop had two doors, no read was stale, and nothing that was refused was saved.

## What it found

| | what happened | why | shown by |
| --- | --- | --- | --- |
| 1 | **A bulk eviction took a truck that had arrived,** if the owner had since moved it, or had completed it and taken that back. It also cut off a holder's extension | It spared only claims that were earlier than the mark. A gift's mark has the gift's own position, and an extension is later | `marked_and_changed` |
| 2 | A facility's day showed a completed visit or a no-show as booked, and an unmarked visit as arrived | The mark was beside only the first claim, which may have no time left | the same |
| 3 | After a bulk eviction of one broker, a third broker's history said that its booking had been `queued` | A sieve gives the row at which it skips. That used to be a harmless amendment, and could now be a gift without its release | `swept_gift_queues_a_rival` |
| 4 | The answer to a stop's cancellation had the owner's earlier `reason` | The answer is built apart from the replay | `motion` |
| 5 | An owner's move of a no-show to the same place was answered as `moved`, and the log said `unmarked`. It now gets 409 | The same | `motion` |
| 6 | The answer to a stop's cancellation had `moved_by_owner`, which the log's revision lacks | The same. The fix that the checker proposed for 4 missed this field | `motion` |

The checker's own reading before the runs found none of them. Comparing every field of each answer with the history found the last three. Find 3 appeared in only two of the first seven runs of `motion`.

## Runs before the fixes

These were of an optimized build of about 05a45378. Each ran once.

| part | seed | faults | calls | violations |
| --- | --- | --- | --- | --- |
| `power-cuts-4` | 9411 | not counted | 42,317 | 0 |
| `freight-side-by-side`, through the switch | 9412 | 49 | 34,039 | 0 |
| `full-disks`, with wrong clocks and power cuts | 9413 | 16 | 21,116 | 0 |
| `archiving-4` | 9401 | 9 | 9,360 writes read back | 0 |
| `dock` | 9426 | 13 | 9,489 | 0 |
| `requests-short`, twice | 9431, 9432 | not counted | 4,924 | 0 |
| the six scenes of `slow-links` | | | | 0 |
| `restores_change_nothing`, `sheets_that_race` and `keepers_die_amid_writes` | | | | 0 |
| seven runs of `motion`, with liars, stalls, wrong clocks and 0.2.0 | 9421 to 9424, and 9427 to 9429 | 128 | 52,210 | finds 1 to 5 |

## Runs after the fixes

These were of f5859883, which has the fixes of 1 to 5. Each had a new seed, and ran once. Find 6 was fixed afterwards, in 9a9ef043.

| part | seed | faults | calls | violations |
| --- | --- | --- | --- | --- |
| `motion` | 9503 | 24 | 8,595 | 0 |
| `motion-stalls` | 9504 | 7 | 6,995 | find 6, twice |
| `motion-clocks` | 9505 | 22 | 5,919 | find 6, twice |
| `motion-liars` | 9521 | 24 | 10,108 | find 6, three times |
| `motion-side-by-side`, through the switch | 9522 | 49 | 19,563 | find 6, three times |
| `dock` | 9523 | 13 | 6,836 | 0 |
| `requests` | 9508 | not counted | 19,962 | 0 |
| `power-cuts-4` | 9524 | not counted | 42,279 | 0 |
| `archiving-4` | 9541 | 9 | 9,361 writes read back | 0 |

With `moved_by_owner` taken out of those ten answers, the four records have no violation. The five runs of `motion` had 3,270 indexed searches, each held against the log. Both new cases failed before the fixes, and pass after them.

**Sheets.** Two gateways synced different sheets of the same 60 stops, ten times, and one was killed in every second round. The 150 stops went through 707 appointments, and each began at the height at which the one before was cancelled.

**Roll calls.** Ten peers had two keepers for each of eight shards. Both keepers of one shard died under writes, and every key could be read 25 s later. The stand-ins then died as the first two came back with old rows, and that took 10 s.
None of 3,367 reads was below a confirmed write.

**Packed epochs.** The epochs of `archiving-4` are busy. So a script, which is not in the repository, left four peers nearly idle for four epochs of 40 blocks, restarted them all, and wiped each in turn.
After each step `audit` passed from block 1, all 13 writes were there, and 160 blocks read as before. The script's first run failed, since it also compared who had signed each block. That was a wrong guess: peers may hold different certificates of one block.

## Changes to the checkers

No one else has read these.

| change | why |
| --- | --- |
| A visit holds its door only until `freed_from`, in both freight's checker and that of requests | `requests-short` failed with "door twice". Its two failed records pass now, and it also checks from when a mark frees a door |
| An arrived visit may be extended, and an early no-show may be refused | Both are new in version 4. The dock now fails on an early no-show, so only `motion` and `requests` still have no-shows |
| A receipt says "only until" of a visit that has freed its time | Its claim was changed then |
| A stop's repeat may lack `differences` and `warnings` | The first is documented. The second is the words of the message, which a repeat never had to keep |
| `restores_change_nothing` moves a visit into the present slot before it marks a no-show | It marked them in the year 2100 |
| `motion` knows the 409 of find 5, and that version 3 extends nothing | It called 22 true refusals false after the fixes. The same records were checked again, and the table has those results |

## Not reached

- The fix of find 6. `slow-links`, `full-disks` and `restores_change_nothing` ran only before the fixes, which were in freight, though other changes were merged with them.
- Kept dates at a load that makes leaders keep them. No run knew when a block was proposed, and no clock was wrong by less than 45 s in `motion`.
- A full waitlist. Hundreds of writes waited out stalls, and only a few were refused for overload, all under request keys in the one run where they were counted.
- Stops with windows, `rebook` or Excel files; stated times and detention; visits that ended hours ago. Moves with limits, approvals, bars or edits of plans were each tried once by hand.
- Modified owners. An index of thousands, and stops or gifts through a recovery.
- Roll calls among liars, or after the seats had dropped blocks. Idle packed epochs that the seats had pruned.
- A pool of over 64, `power-cuts-16`, `keys-*`, `recovery-edits`, `twins`, `rogue`, upgrades from before 0.2.0, other clients than HTTP, and more than one machine.
