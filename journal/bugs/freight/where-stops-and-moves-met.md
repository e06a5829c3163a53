# Where stops, marks and owners' moves met

A second check from outside, by reading and by generated days with leaping clocks, found these in code that had not been released. All but one need only honest clients and no fault.
Each has a test in `visits.rs` of the client's federation tests. Those tests were written with the fixes, and not run without them. The check's own cases on real peers failed before, except for the last fault, which was found by reading.

| fault | cause | fix |
| --- | --- | --- |
| **A stop had two doors.** Its old visit, which had ended and been replaced, could be moved to tomorrow | The note that it was replaced lay beside a claim that a mark had emptied. Taking the mark back released that claim, and only live claims' notes were read | `replaced_at` reads every claim that the appointment has had, for both the rules and the readers |
| **A sync undid an owner's second move** | A request was matched against the present place and the holder's last one. A record that follows the first move writes nothing, so its place was neither | It is matched against every place since the holder's last |
| A sync blamed the owner for its own firm's extension | One message served both | It looks at who moved last |
| An owner's move changed `due_at` in earlier revisions, and with it the detention | The field was worked out only for an appointment that had a link, which is a fact of its future | It is also worked out for any stated arrival |
| A holder's move to the same place kept `moved_by_owner` in the log, and not in its answer | The replay cleared it only if time changed hands | Any move of the holder's clears it |
| The day said that an honest booking broke the daily limit | Booking leaves out a visit that the owner has moved, and the day's check did so only if it came from another day | Any gift on that day exempts it |
| **A modified owner could evict unseen** | It moved a firm booking onto a gift with a hold that the holder must confirm. That lapsed, and lists leave out a holder's own lapsed holds | A gift counts only if its hold is one that the appointment had. Otherwise the appointment reads as evicted |

Two generated histories on real peers, which compared every view across recoveries and restores, met none of these. Every view is derived from one replay, so the views agree even where the replay is wrong.
What found them was a check of each answer against the documents' rules, and of old revisions against what had been said of them before. One of those two tests was dropped as a duplicate, and is in this commit's history as `tests/test_mixed_histories.py`.

## Two more, on the last code

| fault | cause | fix |
| --- | --- | --- |
| A visit that its owner had moved over some of its own time still filled the daily limit | Only the gift was left out, and the kept part of the holder's claim counted | The whole stretch is left out |
| **A feed told of a stranding that never was,** and took it back a block later. 0.2.0 has that too, and a test expected it | An edit's note was unguarded, so that no holder could starve the edit. It landed on a visit that had just been shortened | Every stranding note is guarded. A retry leaves out the holders that have amended a claim meanwhile, and the retraction is gone |

Guarding only the first attempts would have made the false note rare, and not impossible. To leave a note out is safe, since a holder writes a missing one.
A second reader found that the first version left an honest holder out after one retry for any reason. The notes that follow an edit now get four full attempts. This changes the edit of a plan and the daily limit, and no booking of the benchmarks.

## A gateway that answered one call every 30 s

The same check found a hang that 0.2.0 has too. A gateway that was cut off before its first call of freight's answered twelve calls after 30, 60 and 90 s, and the rest later still.
Callers took turns at opening freight, and each had a whole patience. `Fetched` now gives a fetch's failure to all who came before that fetch began. A timeout around the wait would have needed an error of the right kind at each of five places.
