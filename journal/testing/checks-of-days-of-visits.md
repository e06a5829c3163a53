# The outside check of whole days of visits, and of every part

[The check before](checks-of-stops-visits-and-roll-calls.md) had not reached visits that are over, recoveries, a full waitlist or a large pool, and most parts had not run since stops and owners' moves landed.
A checker who wrote none of the code read the rules of those features, and ran real peers of 2952626e on six cores of a machine whose load average was 100 to 270.

**It found eight faults.** No door went twice, no confirmed write was lost, and nothing that was refused was saved.

## What it found

| | what happened | why | found by | case |
| --- | --- | --- | --- | --- |
| 1 | **A stop had two doors,** once the owner had taken back the mark of a visit that the stop had left behind | Taking the mark back released the claim whose note said that the visit was replaced | reading | `replaced_visit_comes_back` |
| 2 | **A sync undid an owner's second move** | A record that follows the first move writes nothing, so its next sync looked like a new wish | reading | `sync_after_two_moves` |
| 3 | A sync said that the owner had moved a visit which its holder had extended | It took any difference for the owner's | reading | the same |
| 4 | An owner's move changed `due_at` in earlier revisions | It was worked out only if the appointment had ever had a link | `days_of_visits` | `moved_visits_fields` |
| 5 | The answer to a holder's move to the same place lacked `moved_by_owner`, which the log kept | The answer is built apart from the replay | `days_of_visits`, `motion` | the same |
| 6 | **A modified owner could take a booking out of every list,** by a gift that was its holder's hold and then lapsed | Readers did not compare a gift's hold with the appointment's | reading, and never run | none: `rogue` cannot give |
| 7 | A facility's day said that an honest booking broke the daily limit | Booking left out a visit that the owner had moved within the day, and the day counted it | `days_of_visits` | `moved_visits_fields` |
| 8 | **A gateway that was cut off before its first call of freight's, or its first keyed write, answered one such call in 30 s** | Callers took turns at opening freight, each with a whole patience | the old case `keyed_repeat_when_cut_off` | `first_calls_take_turns` |

Each case failed before its fix. Those of 1 to 5 and 7 pass after it, as do `motion` on a new seed and the seed of `days_of_visits` that had shown 7. The fix of 8 was not run here.

Restarting every peer with its clock further ahead is what made visits that are over cheap to test. A day takes three minutes.

## The parts

Times are of that busy machine, with four to six parts sharing the six cores. CPU is the sum over a part's processes.

| part | seed | seconds | CPU seconds | result |
| --- | --- | --- | --- | --- |
| `freight-large-pool` | 5882 | 410 | 1,851 | passed |
| `keys-4`, `keys-16` | 5755, 5252 | 299, 458 | 128, 800 | passed |
| `recovery`, `recovery-edits`, `old-disks` | 4097, 4116, 1492 | 151, 207, 229 | 71, 256, 99 | passed |
| `power-cuts-16` | 1157 | 291 | 247 | passed |
| `requests`, `capped-memory`, `rogue`, `twins` | 6440, 3430, 3914, 8048 | 267, 205, 178, 141 | 374, 292, 351, 87 | passed |
| `freight-4`, `dock` twice | 5076, 1123, 4966 | 136, 176, 151 | 114, 142, 120 | passed |
| `freight-16` | 1393 | 186 | 173 | its checker crashed. Mended, it finds nothing in that record |
| `freight-liars`, `dock-liars`, `freight-upgrade-liars` | 2882, 8754, 5588 | 296, 243, 287 | 351, 222, 462 | passed, but **a flood failed to start in each** |
| `motion` | 2549; after the fixes 3909 | 246, 235 | 281, 514 | find 5; then passed |
| `motion-stalls`, `motion-clocks` | 6049, 3293 | 187, 162 | 156, 145 | passed |
| `freight-upgrade`, from 0.2.0 | 1308 | 311 | 319 | passed |
| `calm-side-by-side`, `dock-side-by-side` | 5161, 3439 | 187, 672 | 213, 795 | passed |
| `torture-gateways` | 2428 | 238 | 204 | passed |
| `torture-churn` | 8158 | 433 | 551 | **failed twice** before its load. Passed once other programs were paused for its start |
| `torture-destroy` | 1890 | 481 | 1,249 | **failed twice** before its load. Passed with fewer parts beside it |
| the six of `slow-links` | | 13 to 138 | 5 to 46 | passed |

Three of those four failures of `torture` were that 64 first snapshots took over its 180 s, and in the other a load could not reach the federation in time.
To tell a slowdown from a busy machine, 0.2.0 ran beside this release on one seed, and they had 33 and 32 snapshots after 165 s.

39 runs of cases passed. `refused_after_overload` failed. It wants six cores of its own, and had a part of those, so that says nothing.

**A full waitlist.** One gateway took 30 bookings a second, and up to four times that in two stalls of 8 and 14 s. In each of two runs of 2,760 calls, hundreds waited and hundreds were refused. No refused one was saved, and the slowest took 15 s.

**Roll calls among liars.** A copy of `keepers_die_amid_writes`, which is not in the repository, had 16 peers of which two lied, and three keepers for each of four shards. One shard's keepers died, and a liar was among the stand-ins.
Every key could be read 28 s later, and none of 2,435 reads was below a confirmed write.

## Changes to the checkers

No one else has read these.

| change | why |
| --- | --- |
| A calendar's notice of a facility that cannot be read excuses that facility's appointments, and no others. Freight's checker and that of requests each have a planted fault for it | The gateway has answered so since 0.2.0. The reference said 503, and is corrected |
| A fault that cannot be dealt fails a run of freight | A flood whose `bench` could not start only printed a traceback. With fewer parts beside it, both floods of a short run started. No part has run since this change |
| `outside/run --at-once` | The parts take about two hours in turn. It was tried on five small parts only |

## Not reached

- Modified owners were only read, since `rogue` can neither give nor vacate.
- Stops that change their facility, bars and changes of time zone in `days_of_visits`. Its recovery loses no block, and it follows no feed.
- `motion-liars`, `motion-side-by-side`, `freight-side-by-side`, `full-disks`, `power-cuts-4`, the `archiving` parts, `keys-40`, `old-cheats` and about ten cases of keys.
- Kept dates under a heavy load, an index of thousands, and idle packed epochs that the seats have pruned.
- P320 to P322, other clients than HTTP, and more than one machine.
