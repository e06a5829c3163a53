# What feeds left out

**Found by** separate tests of the clients, of the operator's tools and of the guards against modified programs.

| how it showed | cause | fix | test, in `untold::hidden` unless it has a path |
| --- | --- | --- | --- |
| A webhook's last word stayed `stranded` if the plan was put right while the gateway was down | What a feed had told as `unsaved` was only in memory | A new feed holds each appointment to every plan since its last revision. If any contradicted that revision, the feed says how the appointment stands | `a_new_feed_tells_of_the_end_…` |
| A modified owner changed its time zone, and nothing was stranded | Only the owner's plan said what the clocks had been | The holder reads the plan that it booked under from the log | `a_change_of_time_zone_…` |
| Evicted pallets reached no feed | Feeds ignored trailers' rows | They are a `stranded_spaces` entry with `evicted` | `a_feed_tells_of_evicted_pallets_…` |
| One unreadable facility stopped a webhook for all | A step was told whole or not at all | After 45 s of failures in a moving log, the facility is set aside, named and probed. It holds back only the cursor | `a_facility_that_cannot_be_read_…` |
| 3,000 evictions of a rival's appointments took the owner's peer past 2 GiB, at each start | Details were parsed JSON, 90 times their text, cloned for each revision | Answers share one text, which is parsed only while it is written out | `revisions_share_one_text_…` |
| A stranding under version 1 reached no feed | Polls skipped frozen plans | It is told as `unsaved`. A note would outdate the `version` that version 1 gave out | `freight::untold::a_feed_tells_of_an_appointment_…` |
| Version 1's stranded appointments were listed only 92 days ahead | One folder was read for each day | The records give the days | `freight::untold::version_1s_stranded_…` |
| After a restore, `from=0` hid every imported row | Height 0 was always taken for sure | It gets the notice | `freight::untold::a_stream_from_height_0_…` |
| A calendar kept its old title after an unsaved stranding | Neither `SEQUENCE` nor `DTSTAMP` changed | `DTSTAMP` is no earlier than the plan | `freight::untold::a_calendar_has_a_later_stamp_…` |

**A wrong guess.** Comparing the present plan with the plan at the cursor is not enough. Plans are polled beside the watch, so a stored cursor can be past a plan whose effect was never told. Holding the cursor until each poll ends would let one slow shard make every resumed feed repeat itself.

**Another option** for time zones was to store the offset with each booking. That adds bytes to every booking, and protects none that is stored already.

**Cost.** Each new feed repeats the end of an unsaved stranding until the appointment changes or is over. The first view of an appointment after its plan was edited takes a key's history and an old block, which are then cached. A facility that was set aside is told out of the log's order.

**Left.** If that old block takes over 4 s, the view goes by the plan's own word, so that a cancellation never needs the archive. Holders of version 1's pallets are not told that a trailer's owner has left.
