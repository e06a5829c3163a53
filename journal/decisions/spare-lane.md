# A lane that takes only what the line has left

## The problem

On uplinks of 2 Mbit/s, the archive's first snapshots held bookings up for 15 s in the simulation, unless each operator had set `upload_kb_per_s`.
Lanes order only what a connection has yet to write. A vote still waited behind the 64 KB that its socket had taken, and behind whatever other connections had put in the line's queue.

## The options

| option | why or why not |
| --- | --- |
| Learn one rate for the whole uplink, and use it as `upload_kb_per_s` | It would reuse the limit and the archivist's timeouts. But it must tell a slow uplink from slow or busy receivers, and a wrong guess would throttle payloads. A sibling on the same LAN also hides the uplink. Not built |
| The kernel's `TCP_INFO` | No new frames, and it works with 0.2.0. But it is Linux only, and says nothing of a relayed link. Not built |
| A window for each connection, on one lane, that follows one-way delay | It needs no attribution, and a lying receiver slows only itself. A wrong guess slows only the archive. Chosen |

## The choice

A fifth lane carries the archive's parcels and pieces. Folds keep their two lanes and have no window, since a late fold makes a shard refuse writes.
After each quarter of a window the sender writes a mark of three bytes, which the receiver echoes with its own clock. The window follows the queue that those delays show, with a target of 50 ms.

LEDBAT grows by a packet in each round trip, which would take minutes to fill a fast line. This window grows or shrinks by half at most in a round trip, so it reaches 4 MB in 14.
Its floor is 4 KB, so repairs never stop. Links of version 10, which 0.2.0 speaks, carry that lane as before.

## What it gains

`snapshots_are_made_and_hold_up_no_booking_among_offices`: four offices on 2 Mbit/s, with 18 MB of rows. One run each, in virtual time.

| | slowest booking, ms | snapshots done, s | offered to links, MB |
| --- | --- | --- | --- |
| no setting, before | about 15,000 | | |
| the window, on the simulation's uplinks only | 4,720 | 628 | 1,150 |
| the window on its downlinks too | 1,322 | 647 | 1,743 |
| and the archivist learns its holders' speed, with dense forms | 1,062 | 624 | 996 |
| `upload_kb_per_s`, with the window | 252 | 621 | 313 |

**A wrong guess** was that the simulation needed the window only on its uplinks. There a message crosses the uplink and then, whole, the downlink, so three senders filled a receiver's line unseen. A real window spans both.

The bytes rose since an archivist gave a holder the time that 2 MB a second would need, and then asked the next. Links drop most such repeats.
An archivist now allows twice the least time that its last four stripes took, up to 32 times the usual. One quick holder in four resets that, so slow liars cannot raise it.

## On real lines

A separate test ran four voters on kernel-shaped lines with 200,000 imported rows, and booked five times a second for 150 s, through the first snapshots. Each is one run on a busy machine, and every history passed `check`.
The window ran in a debug build, before the archivist learned its holders' speed.

| line | p50, s: before; with the window | slowest, s | snapshots made | MB on the wire |
| --- | --- | --- | --- | --- |
| 5 Mbit/s up | 1.16; 0.49 | 5.7; 1.2 | 33; 39 | 179; 189 |
| 2 Mbit/s up | 6.26; 0.65 | 44.6; 1.4 | 10; 9 | 97; 94 |
| 2 Mbit/s both ways, four sites, 150,000 rows | 7.50; 0.99 | 35.7; 2.6 | 10; 10 | 79; 89 |
| 2 Mbit/s up, ten voters | 14.3; 1.34 | 50.3; 4.4 | 6; 5 | 207; 229 |

With all later changes, one run on 2 Mbit/s had a p50 of 0.82 s, and its slowest booking took 1.6 s.

That test judged the simulation's links kinder than real ones: echoes take a fixed time, nothing is lost, and there is no other traffic.

**Copies of shards were in the lane too, and were taken out.** Beside one ordinary upload in each fellow's office, a wiped keeper had 29 of 64 shards after 200 s, where it had needed 45 s for all. Any TCP flow keeps a router's queue over the target.
A floor in rate would mend that, but nine connections' floors could fill a line of 2 Mbit/s. Taking a standing queue for the line's own lets connections ratchet each other up. Neither was built.

## What is left

- Beside a long upload in the same office, the archive gets 4 KB a round trip on each link.
- Copies of shards [now yield](snapshots-at-one-pace.md#copies-of-shards), but only where a shard has keepers to spare.
- Payloads have no window, so [writes of 30 to 80 KB](../bugs/consensus/write-under-64-kib.md#what-is-left) still gain from `upload_kb_per_s`.
- A repairer's turn and a snapshot's patience still stretch only with that setting.
- Connections that share a line do not share the lane's part of it evenly.
