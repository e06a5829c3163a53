# On a slow link, a large listing failed and held up bookings

Found by a separate test of the core.

**How it showed.** With uplinks of 2 Mbit/s, a listing of 3 MB failed after 30 s through a gateway that did not keep the shard. Its keepers sent 41 MB, and that gateway's bookings took 23 s.

| cause | fix |
| --- | --- |
| A client counted a query as lost after 2 s, and asked the same keeper again. The copies queued before all later answers | It does not repeat a query to a peer from which a message is arriving (`client/src/ask`). Other keepers are asked as before, so one that trickles on purpose gains nothing |
| A page went in the urgent lane, ahead of every later read | A keeper's answer of over 64 KB goes in the bulk lane |
| A page that took 4 s to arrive looked like a stale keeper's, so it was fetched again and its keeper was blamed | A long answer's time on the way does not count towards its age |

The listing now takes 13 s, keepers send 12 MB, and the slowest booking takes 0.3 s. No encoding changed. The second fix needs the keepers to have it: beside keepers of release 9647447a the listing takes as long, and a booking up to 4.3 s.

**Wrong guess.** We took the first two for the whole cause. With those alone the listing ended, but in 26 s, which is twice what the links need.

**Not chosen.** Shorter pages would not help scans or changes, whose proofs have a fixed size. To ask no other keeper while an answer arrives would let one liar delay every read.

**Tests.** `a_listing_of_megabytes_arrives_over_slow_uplinks` and `a_short_read_overtakes_a_page_that_is_on_its_way`, on real peers. Both failed before the fix.

**Cost.** A query that a peer has dropped is repeated to it only when its link pauses.

## What is left

Nothing cancels a query, so several keepers still send a copy each of a slow page. That costs the reader no time if their uplinks are the limit. A reader whose own downlink is as slow shares it among the copies, which was not measured.
