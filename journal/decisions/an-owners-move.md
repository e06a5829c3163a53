# An owner's move

An owner could only evict a visitor, who then had to book again under a new id. From protocol version 4 it can [move one](../../docs/reference/visits.md).

## The design

One transaction, which the owner signs, takes the new time, releases the old, and has two more rows:

- **A gift** (`Change::Give`) makes the take the holder's. It names a claim that the holder once signed at that facility, so an owner cannot give to a stranger.
- **A link**, which is a plain note beside the old claim, names the pages of the new time.

Seats cannot tell whether a gift replaces anything. So readers follow links forward from the holder's own claims, and count a gift only if it leaves the appointment one stretch at one door, and neither revives it nor puts it in the past. Any other gift only blocks its door.

A mark frees time by `Edit::Vacate`, which leaves the claim live. A release would have ended the claim, and with it the place for later marks.

## Why it differs from the first design

That filed gifts under their owner, so every list, search and index of a holder would have scanned each owner that it had ever visited. A gift's copy is now filed among the holder's own, by day, so those find it on its new day with the reads that they already make.
The proof of an earlier claim is what limits who can write there. A limit on the distance of a move would also have bounded the scans, but would have refused honest moves.

A receipt says that the owner gave the time, and does not carry the chain of links, which may span 32 days' pages.

## What a review found

Each of these had a test that failed before its fix, in `gifts.rs` or `visits.rs` of the client's federation tests.

| fault | cause | fix |
| --- | --- | --- |
| An appointment that had been moved through a day read as evicted once that day was swept, with no event | A swept page is rebuilt from the holder's copies. A sweep starts a new count, so amendments were read for each period between sweeps, but only the first 16,384 gifts were | Gifts are read by period too. The owner's own list goes to the copies once either party's rows are cut short |
| The same, with one gift | A link that follows a sweep in its transaction counts. But it was read with the period that the sweep ends, which 16,384 notes had filled. This was found while fixing the first | The rest of a sweep's transaction is a range of its own |
| 8,192 gifts stopped the holder's confirmations | Each had a row in reserve | Gifts have none. Bookings stop at 12,288 rows and reserve, which leaves about 2,048 or more for cancelling gifts. Reserving only for gifts that count would have made every write replay their links |
| A day's list at another facility read every gift, and two records for each | One range has all facilities | That range gives 1,024 rows of each party at each facility. Further gifts are read with their facility, so they can fail only that one, by name |
| A facility's list showed the holder's appointment at another | A gift had its id | The list checks the facility |
| After freed time was taken anew and a closure was lifted, the day said "allowed" and the history "stranded" | The day takes a link to end every earlier notice, so the owner sent no word of the reopening | The notice follows the link |
| After a change of clocks they disagreed the other way | A visit that has freed all of its time keeps no claim, and the day dated its holder's consent from the gift | Such a visit is taken anew only if the plan allows it. Letting that count as consent would have hidden the change from the holder. Carrying the date in the gift would have changed the log's rows |
| An arrival could not be corrected once the door was rebooked | That took two marks, and the first took the door | One transaction restates the completion, with a note of the arrival |

A check from outside then saw three more on real peers, with honest clients.

| fault | cause | fix |
| --- | --- | --- |
| `evict-all` evicted or cut short a truck that had arrived, once its visit had been moved, extended or taken anew | A mark spared only claims from before it. A gift carries its own mark, and a holder's extension is later | Both are spared. The extension is so only while the visit is one stretch of up to a day |
| The day showed a completed visit as booked, once it had been called forward | The mark was beside only the first claim, all of which it freed | Marks and their notices go beside every claim |
| A stop's cancellation showed the owner's earlier reason | The answer kept it, and the log's revision did not | The answer drops it |

[A later check](../bugs/freight/where-stops-and-moves-met.md) found seven more. A test of modified owners then led to [one judge](one-judge.md) of these rows.

## What is left

- A modified owner that a broker has once visited can add gifts to that broker's range without end, and the broker cannot release them. Only a day's list that names another facility is spared. Searches over several days, warnings after a booking, the list of what is stranded, a feed's start and a new index still read them. Filing gifts under their owner would fix that, at the price above.
