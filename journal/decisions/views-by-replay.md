# An appointment is whatever its claims replay to

## The problem

Under protocol version 1 a record in the holder's folder said where an appointment was. Only the holder could write it, so nothing that an owner did reached the feed or raised a
calendar's sequence. A receipt needed its block and the block of its plan, and `verify` passed it when that plan could not be had.

## The choices

- **Nothing stores the door, time, state or sequence.** Each transaction that touches a live claim is one revision. A sequence in the record would spare reading the pages that an appointment
  has left, but an owner cannot raise it, and list, feed and history would each count in their own way.
- **A list reads the facilities' pages too.** The plan was one range of the holder's copies. Those cannot show that a claim is queued, so a stolen key could have had a list say `booked`
  of a rival's door. The copies now only say which appointments to look up.
- **Queued claims and late cancellations have lists of their own** in a day, since programs take `holdings` as doors that are held. For the same reason an evicted appointment also has `stranded`.
- **A receipt's prover runs the verifier,** which says what it lacks, until it passes. So the two cannot disagree about which rows decide.
- **An old cell's length follows from rows alone.** The first idea kept the old rule that a cell written after its plan has that plan's length. A restore forgets heights, so
  ignored rubbish could then have become a claim ahead of an honest booking. Records were not going to be frozen either, which would have let a holder stretch a cell from 5 minutes to 15.

## What it costs

Four peers and the driver shared four cores of a busy machine. There were 1,000 facilities with Zipf traffic. One broker had 30,000 appointments, 5,000 of them on one day, and a rival had 4,900
on that day. Each cell is five calls in a row on one federation, in ms, with up to 200 for freshness. 882db9df was a release build and the others were debug builds, so these are no benchmark.

| | 882db9df | on claims, loads opened on four threads | also remembering opened loads |
| --- | --- | --- | --- |
| the day's 5,000 | 1,834 to 2,194 | 795 to 1,106 | 823, then 397 to 434 |
| one facility's calendar, 218 events | 9,251 to 13,084 | 91 to 242 | 107 to 202 |
| the whole calendar | 10,139 to 12,548 | 4,324 to 4,653 | 3,627, then 2,148 to 2,521 |
| a facility's day of 560, as its owner | 244 to 306 | 133 to 194 | 174 to 226 |

In the middle column `perf` put about 60% of the list's time in X25519. The last column also stopped deriving the sealing key's X25519 form for each load, which was not timed by itself.
A first list still misses its target of 400 ms. One key for each pair of brokers would remove the key exchanges.
