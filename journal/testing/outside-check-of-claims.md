# The outside check of claims and of the upgrade

The freight checker read version 1's cells and pallet keys, which version 2 does not write. It also had no liars, no cheats and no upgrade.

It could have trusted appointments' histories alone, but the gateway derives those and its lists from the same rows, so one bug could make both agree.
So it decodes each resource's rows itself, and holds every revision against its live claims at every height. The old check compared cells only at the end.
Its planted faults went from 36 to 67.

## What it found

| what | how it showed | what was done |
| --- | --- | --- |
| After an upgrade, the repeat of an old resize showed no load for pallets that version 1 had since given back | 23 keys gave two results in `freight-upgrade`, seed 7928 | Fixed: the loads are read from their own rows. `old-cheats` failed before that |
| A `PUT` with no version dropped a closure if it also dropped its door. The next stale plan could then reopen the door | once, in the same run | Fixed: it is refused |
| A booking that commits while an edit with `strand` is on its way is told by a second transaction. If the owner's gateway dies first, no feed or webhook hears | notes came a block after their plan. `stranded_and_not_told.py` then left 3 of 20 untold | Open. A repeat of the edit tells them. An edit that conflicted with every booking could be blocked by a rival. A gateway could instead send the notes that are due when it starts |

Two calls under one key can each send that second note, so a holder may hear of one stranding twice, under two sequences.

**Wrong guesses.** The first rule wanted each note in its plan's block, which no document promises. The rule is now that it comes before the edit is confirmed.
On an early build, all four feeds stopped at the upgrade. The likely cause was that keepers held a reader that was catching up for 4 s, which is also the follower's timeout. That had just been fixed, and it did not recur.

## Runs

These were debug builds, several at once, and mostly on five cores of a machine whose load was 60 to 180. No run lost a confirmed write, booked anything twice or crashed a peer.

| part | seed | calls | faults | violations |
| --- | --- | --- | --- | --- |
| `freight-4` | 109 | 9,137 | 11 | 0 |
| `freight-16` | 9704 | 5,789 | 12 | 0 |
| `freight-liars` | 4568 | 15,695 | 23 | 0 |
| `freight-upgrade` | 7928 | 19,943 | 26 | the 24 above |
| the same, after both fixes | 6463 | 17,460 | 26 | 0 |
| `freight-upgrade-liars` | 2599 | 13,658 | 22 | 0 |
| `keys-4` | 2730 | 17,782 | 23 | **169 of P48** |
| `keys-16` | 5090 | 37,898 | 17 | 0 |
| `old-disks` | 9884 | 2,703 | 3 | 0 |
| `recovery` | 628 | 2,853 | 3 | 0 |
| `recovery-edits` | 4101 | 9,586 | 3 recoveries | 0 |
| `power-cuts-4`, `power-cuts-16` | 7740, 2943 | 41,512 and 52,106 | | 0 |
| `torture-gateways` | 5923 | 58,051 | 52 | 0 |
| `torture-churn` | 2399 | 63,505 | 37 | 0 |
| `torture-destroy` | 7164 | 114,218 | 9 | 0 |

In `keys-4`, the background load was still refused as overloaded 5 to 8 s into a calm, after every peer had been killed. Of the 33 cases, 31 passed, one is the open issue above,
and `refused_after_overload.py` failed: it asks for six cores of its own. Both failures resemble known issues of the limiter, and neither was run again on a quiet machine, so neither is explained.

All of that was before bookings took one trip. After that change, `freight-4` (seed 2408, 6,387 calls), both short runs, `old-cheats`, an upgrade with no faults and the five older cases of freight passed.

## After leases and pair keys

Every full part, the three parts of an upgrade from 882db9df, and every case but `refused_after_overload` ran on a release build of bbe018d7, side by side on 32 cores, with seeds from 9107 to 9300.
No write was lost, nothing was booked twice, and no peer crashed. Two parts failed:

- **`freight-4`, seed 9121: a holder was never told that its appointment was restored.** A booking raced an edit that removed its door, so its note came in a second transaction. The next edit brought the door back,
  read before that note and committed after it. An edit that narrowed nothing skipped its second look for notes that are due. Looking again only after a wider plan would have left a rename that races a move,
  so now every edit looks again unless it conflicts with all rows of its facility. That part was not run again; `an_edit_retracts_a_note_of_stranding_that_landed_while_it_was_on_its_way` has the race.
- **`freight-upgrade-liars`: the checker called a true refusal false.** It judged a request by 882db9df's rules because the first call went there, though that call was never answered. It now takes the rules of
  either program that can have decided, and finds nothing in the same record. It still tries the old rules at heights after the switch. In that run the flood also failed to start, since its one contact did not answer.

## What it cannot see

No public interface commits a claim on a taken lane, makes a hold or evicts. So `queued` and `evicted` are checked only by their absence, and a truly modified client is left to the Rust tests.
