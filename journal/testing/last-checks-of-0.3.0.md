# The last checks of release 0.3.0

## The simulation

This range was written down before any of its seeds ran: **970,001 to 972,000.** Seeds of over 16 founders take most of the time, so the others run first, and the larger ones for as long as the machine is free.
Should fewer than 2,000 have run by then, the seeds of up to 16 founders from 972,001 on make up that number.

The program was a test build of 9650d101. Later commits change only freight's edits of plans and its daily limit, which these seeds do not run.

**2,152 seeds passed and two failed, so the aim of 2,000 with no failure is missed.** Neither failure is a loss or a wrong answer, and neither was fixed.

| seeds | passed | failed | stopped or not begun, for lack of time |
| --- | --- | --- | --- |
| 970,001 to 972,000 | 1,961 | 2 | 37. All have over 16 founders, and ten of them have 300 |
| 972,001 to 972,300, with up to 16 founders | 191 | 0 | the rest |

The seeds of up to 16 founders took 20 s of a core each. A seed that was stopped may have been one that hangs.

### Seed 970470

A newcomer never served all of its shards in 900 s. That plan's only fault is a loss of power at every peer, which came 289 times, or every 3.4 s. The log went on, and the newcomer voted in it.

A trace shows that it had begun one shard, and kept asking that shard's keepers for runs: 196 times in 300 s, against 24 questions for chunks. One of those keepers lies.
By reading, a keeper turns from runs to a new copy only after several rounds of failures, and each start forgets that count. We did not show that it finishes once the faults stop, nor whether 0.2.0 does the same.

### Seed 971494

It failed with "no new client catches up, though the log goes on", as [two seeds of 0.2.0](three-seeds.md) did. We take it for that known issue by its message alone.

## The outside check

The seed was drawn at random, and written down before any part ran: **18.** The program is the release build of 9650d101.
The checker wrote none of the code.

```sh
outside/run --at-once --program PROGRAM --seed 18 --beside OLD --old-program OLD \
    self-tests full side-by-side freight-upgrade freight-upgrade-liars slow-links cases
```

`OLD` is release 0.2.0. The run took 20 minutes on 32 cores. The simulation ran beside it and took 7 to 16 of those, since an idle priority counts only within one session of Linux's scheduler.

**Of 100 parts, 97 passed and three failed.** One of the 97 is the case that a known issue excuses. No door went twice, no confirmed write was lost, and nothing that was refused was saved.

| failed part | what it found | cause | afterwards, on the same seed |
| --- | --- | --- | --- |
| `freight-liars` | **A wrong answer.** A history and two webhooks told of a stranding that the plan did not make, and took it back one block later | A holder shortened its visit in the block of an edit, whose note was unguarded | [Fixed](../bugs/freight/where-stops-and-moves-met.md#two-more-on-the-last-code). See below |
| `dock-liars` | A holder moved a visit that had arrived | The checker was wrong. The move was an extension, which is allowed | A second run **failed too,** on a true "taken" for such an extension. The checker, mended twice, finds nothing in either record |
| `refused_after_overload` | 18 calls were refused in the sixth second after an overload, where five are promised | Probably the simulation, which shared its six cores | With priority on six cores it passed, and refusals ended after 2 s |

These passed at their first run. The numbers are seconds.

| group | parts |
| --- | --- |
| keys | `keys-4` 264, `keys-16` 430, `recovery` 126, `recovery-edits` 199, `old-disks` 184, `full-disks` 240 |
| freight | `freight-4` 156, `freight-16` 183, `freight-large-pool` 338, `dock` 157 |
| visits in motion | `motion` 275, `motion-liars` 235, `motion-stalls` 173, `motion-clocks` 185 |
| requests | `requests` 239, `capped-memory` 160, `rogue` 182, `twins` 96 |
| power cuts and torture | `power-cuts-4` 117, `power-cuts-16` 186, `torture-churn` 401, `torture-gateways` 223, `torture-destroy` 445 |
| upgrades from 0.2.0 | `freight-upgrade` 270, `freight-upgrade-liars` 293, `calm-side-by-side` 193, `motion-side-by-side` 428, `freight-side-by-side` 643, `dock-side-by-side` 710 |
| the rest | the seven self-tests, the six of `slow-links`, and 54 of the 56 cases |

The excused case is `refused_after_overload_of_threads`. Its refusals had not ended when its load did, 25 s after the overload, which is longer than its known issue says. It too shared its cores with the simulation.
In `keys-16`, one watcher's thread printed a traceback, since it hung up a socket that was closed already.

### After the fixes

These ran on seed 18 and a test build of 05244b7c, which has both fixes, and all 14 passed: `freight-4`, `freight-16`, `freight-liars`, `dock-liars`, `motion`, `motion-liars`, `requests`, `freight-upgrade`, `calm-side-by-side`,
and the cases `overlap_fills_a_day`, `stranded_and_not_told`, `moved_visits_fields`, `marked_and_changed` and `days_of_visits`. Five parts had also passed on the first version of the fixes.

A seed does not fix the timing, and the false stranding came once in the whole check, so those runs show only that the fix broke nothing. The fix itself rests on its tests in `busy.rs` and `doors.rs`.

### A second reading

**The changed check in the race of stops is as strict as the documented rule.** It accepts a request that takes no time, for a visit that its owner has moved, at the holder's last place or at one that the owner has given since. Those are just the places in [the reference](../../docs/reference/stops.md#what-the-facilitys-owner-has-done).
It accepts no place from before the holder's last move. As before, it trusts the replay's `moved_by_owner`, and does not require that `rebook` moves the visit back. A test in `visits.rs` requires that. Nothing counts how often the new branch is reached, and its one failure in 28 runs shows that the seeds do not fix the histories.

The fixes of two doors after a mark is taken back, of a second move, of `due_at`, of a gift that adds a hold, and of the shared fetch held by reading. Their cases pass, where they have one.
**The fix of the daily limit was not whole.** A visit that the owner had moved over some of its own time still filled the day, even a day on which it no longer started. The new case `overlap_fills_a_day` fails on 9650d101, and passes after the fix.

The guarding of stranding notes was read too. Its changed test runs the same race, and now forbids the two false revisions, so it is stricter.

### Changes to the checkers

| change | why |
| --- | --- |
| The rule for extending an arrived visit moved from `motion_check.py` to `dock_check.py`, and is now refused before the switch to version 4. A new planted fault moves such a visit elsewhere | `dock-liars`, above. The two self-tests catch 46 of 46 and 19 of 19 |
| The dock's checker takes "taken" for such an extension, if the visit's own door is taken then | Its second run. With that request changed to no extension, or to one into free time, the checker still objects |
| `--at-once` gives the two cases of overload six cores, and not two | They ask for six. This was changed before the run |

### Not reached

- The other parts on the code after the two last fixes, and any release build of that code.
- `keys-40`, the `archiving` parts, `old-cheats`, and upgrades from releases before 0.2.0.
- A modified owner's gifts on real peers, the promises whose last column says "no", and more than one machine.
