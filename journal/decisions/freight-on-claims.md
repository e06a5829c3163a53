# Freight's writes on claims

## The problem

Seats knew nothing of doors, so freight spelled a reservation out as one held key for each quarter of an hour. Five wrong answers had that one cause.
An owner's plain `put` of a plan with other slots booked a door twice. A rival could own a trailer's name on another day. A plan that was deleted and made again
stranded appointments unchecked, and no stranding reached a feed. An expelled broker kept its doors and took bookings. A refused move had rewritten cells.
A request for any of 60 doors was a transaction of 18,089 bytes. On claims it is 790, with a request key and a short load.

## The record

An appointment needs a marker for its request key, a sealed load, and a way from its id to its claims.

| option | rows a booking writes besides its claim and copy | why not |
| --- | --- | --- |
| a marker, a load and a record, as before | 3 | two more rows and folders on the main path |
| one record that each move rewrites | 1 | only a marker's first value counts, so every repeat after a move would need an old block, and an export would mark the key lost |
| **one record that never changes, and a list of pages that only moves write** | 1 | chosen |

The id is the first 80 bits of a keyed hash of the request key, since the guides promise 20 digits. The seats choose the door, so the record cannot hold it.
A repeat replays the appointment's first revision from the page. That also shows a planted marker to be false, and gives the appointment's present state for nothing.
A thief that deletes a marker now deletes a load too, so readers fetch a spoilt record's first value from its block.

## Any door

One wish with every door is smallest, but the seats then pass over a door without knowing that it was preferred. The answer could be door 3, when door 1 had been freed and door 2 taken
since the read, and so be the first free door at no moment. One wish for each door grows with the doors. Three wishes do it at a fixed size: the busy doors before the first free one, that door, and the rest.

## Pallets

A run stores only its size. The first design kept a set of positions, which an owner can replace. Now every live lane counts as sold, and a client wishes for the lowest free lanes, as many as are left.
The sold lanes together with the wished ones are always exactly the size: a take does not change that set, and a release only swaps its lane for a lower one. So racers that read at different heights cannot oversell.

## Edits

Notes to stranded holders commit with the plan, up to 512, and the rest follow before the answer. They are unguarded, or one holder could block an edit by amending its claim.
The list of what an edit stranded is not stored. Pages never change, so it is replayed to the edit's position.
An edit reads every page to come inside its transaction. If a first read outside takes over eight blocks, the transaction reads only the affected pages and those that have changed since.

A change of time zone keeps instants and moves local times. Putting the booked offset in each claim fails for a move to the same instant, which takes nothing.
So the plan keeps its last eight earlier clocks, each with the time until which it held.

## One loop

Three nested loops retried a write: for conflicts, for storing a refusal, and for a marker whose name had changed. The marker is now named inside each attempt, and one loop does the rest.
A booking proves freshness before it reads, where it used to read, seal and sign, and then throw that away.

## What was tried against it

| attack | what happened | the rule now |
| --- | --- | --- |
| A facility of version 1 is deleted with its deed, and made again | a door was booked twice, and a cancellation made meanwhile was forgotten | cells count under any owner, at one cached listing for each name; that cancellation is refused |
| A thief deletes plan and deed. A rival writes only the plan, or has a late deed, or makes the name after the switch | loads were sealed to the rival, which 882db9df refused | the maker is the first writer of either key, deleted or not |
| The same, and then a restore | the same | an import marks a deed that was written after the first write of a plan that was itself replaced. Marking every rewritten deed would shut out an owner whose plan proves it. An honest owner that remade both does lose the name |
| A key that version 1 stored in quotes is retried bare | a second door was booked | a log that may have old rows also reads the quoted name, which is one more key in the same round |
| A repeat has a range, a contradictory zone or a huge number | 422, though it was saved | such text is parsed as version 1 did, and refused once the key is shown unused |
| A liar claims a lane beyond a run's size | the run showed 6 pallets of 4 | a run's lanes are those held when it was saved, and the lowest others. Ranking claims by age or by lane would let the liar displace an honest booking |
| A thief writes another valid record over one, or deletes the list of pages | the appointment left every list | a row that no transaction of the appointment wrote sends the reader to the broker's copies of its claims |
| A liar claims the lane that an old door borrows | it got a receipt for that door | only cells can be on a borrowed lane |
| A rival left 1,000 cells at invented doors | every booking and search read 1,000 records | they read only cells at doors that have lanes |
| A move overtakes a stranding note | the feed ended on `stranded` | the owner reads those pages again, and retracts |

These held, by reading. A receipt's `before` only ends its tenure earlier, and `skips_evicted` refuses any time before the page's last eviction, so two receipts cannot overlap on a named lane.
A snapshot drops later rows only from ranges whose rows never change, and the scan cache dies with its client, which has one genesis. Two edits of a plan conflict, and the later is decided again.
A trailer's deed takes no old run from its owner, however far off that run is.

## What is left

All but the last of these have since been taken up, in [untold strandings](untold-strandings.md) and [what version 1 left](../bugs/freight/what-version-1-left.md).

- A rival's frozen deed keeps the name from its maker, since seats see no history and deny the maker a new deed. 882db9df let the maker go on.
- An import keeps no position for a run's row, so a liar's claim beyond the size shows as a booking after a restore. It also drops a list of pages that a thief had deleted, which hides that moved appointment from its holder's lists.
  An honest user could delete that list by a plain write, so gateways now refuse such writes, as they do for markers.
- A rival's old cell of the other length, with a false record, makes an honest appointment `disputed` until the rival leaves. 882db9df settled that by fetching old plans.
- A feed tells only of rows that seats copy to the holder. An owner that saves a plan with no notes strands an appointment in every view but the feed. The cure is a watch on the plan of each facility where the broker has a claim.
- A feed watches all of `~held/HOLDER/`, and any broker can write notes there as the owner of a made-up resource. Lists read only ranges. A watch takes a key or a whole folder, so the cure is a watch of ranges.
- Version 1 named a marker by a hash of the key as typed, so a key that it saved with spaces is found only with the same spaces, as it was under 882db9df. HTTP drops them, so only the libraries could save one.
  Each guessed padding would add a read to every keyed request for good, and no list of guesses is whole. Matching old markers by their request's digest would refuse a second, identical request under a new key.
- The search for owners is gone, but for one check: a deed of version 1 that was written twice, or a plan that is older than its deed, costs its first block before a load is sealed. Without that, a rival that had rewritten a deleted deed got the loads after the switch.
- Version 1 gave a trailer no owner, so a new deed looks at old runs within 31 days of today and of the new run. That alone let a stock client take a name whose runs were seven weeks away.
  If it finds none, it now reads the 1,098 days from a year before today to two years after, in one more batch. One wide window would have let a rival's run of last spring count as much as the owner's of next week.
  Each day is its own folder, so no scan finds every run, and seats check none of this.
- A plan that version 1 saved records no time zone rules, so nothing can be compared until its owner saves it again. Refusing such plans would close every facility at the switch.
- A booking reads its own sealing key one round before its record. See [repeats](../bugs/keys/repeated-requests.md).
