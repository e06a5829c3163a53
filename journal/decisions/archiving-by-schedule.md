# Archiving an epoch by a schedule

## The problem

Four voters on uplinks of 5 Mbit/s carry 300 appointments a second until their first epoch ends. In 0.2.0 they then served 70 to 100 a second for over a minute, and offered their links 306 MB to archive an epoch of 20.
Only `upload_kb_per_s` helped. There were three causes:

- The archivist's pace was 8 MiB a second, which is 13 times such a line. One repairer had all of an epoch of up to 84 MB.
- After 4.5 s of silence the next repairer sent the same parcels, while the first copies were still queued.
- Each of four equal voters already has the whole epoch, in its 50 seats' pieces. None of those bytes needed sending.

## The roofline

An epoch of E bytes takes 4E on its archivists' disks. Among four equal voters the least to send is nothing. Among n others, repairers send a little under 4E and fetch up to E.
Spread over half an epoch, that is about 10/n times the log's own rate for each peer.

## The choice

1. **A schedule in blocks** (`archive/schedule.rs`). Stripes fall due evenly over half of the next epoch. Each has a repairer for a tenth of an epoch, and then the next in a ring of up to 16, or more for a very large epoch.
   All archivists work this out from the manifest, so no message changes. A log that slows down slows the archive too, and `grace_blocks` counts in the same unit.
2. **Parcels leave a few with each block** (`archive/outbox.rs`), over two-thirds of the repairer's turn.
3. **A voter with 50 seats rebuilds its own pieces**, and is sent none.
4. **That voter fetches single blocks** (`archive/own_stripe.rs`), for the few that it lacks.

A peer fetches a stripe for itself after three turns, but only if no repairer has delivered anything for 4.5 s. Otherwise a vault of 200 whose repairers fell behind would multiply its work by 50. That guard rests on arithmetic, and has no test.

Safe bundles, snapshots, epochs under 256 KB or under 200 blocks, and stripes whose first turn a peer has missed all go as before. So repairs of lost data keep their pace, and the turns by silence could not be deleted.

## What each change gains

These are the simulation's virtual times, one run each, from `scripts/edges.rs`: epochs of 400 blocks, no upload limit, and six writers of large rows beside one broker's bookings.
The parts were switched off by a variable that was not committed. "Slowest" is the slowest booking from the edge until 20 s after the epoch was safe. Bytes are what peers offered their links, which drop some repeats.

| offices, Mbit/s, row | design | slowest, ms (before the edge) | sent, MB | in the fullest tenth of an epoch | parcels repeated | safe after, blocks |
| --- | --- | --- | --- | --- | --- | --- |
| 4, 5, 12 KB | as in 0.2.0 | 4,425 (1,530) | 261 | 202 | 20 | 77 |
| | 1 | 2,967 | 73 | 28 | 2 | 208 |
| | 1 and 3 | 2,959 | **134** | 34 | 0 | 194 |
| | all | 1,544 | 1.5 | 0.7 | 0 | 187 |
| 8, 5, 6 KB | as in 0.2.0 | 5,225 (1,405) | 200 | 177 | 71 | 69 |
| | the turns of 1, with all stripes due at once | **5,941** | 31 | 31 | 0 | 47 |
| | 1, with two repairers | 1,315 | 28 | 7.7 | 0 | 203 |
| | 1 | 1,539 | 26 | 7.7 | 0 | 200 |
| | 1 and 2 | 1,440 | 26 | 6.2 | 0 | 213 |
| 8, 5, 12 KB | 1 | 3,304 (2,633) | 45 | 14 | 0 | 200 |
| | 1 and 2 | 2,353 | 46 | 14 | 0 | 199 |
| 8, 20, 12 KB | as in 0.2.0 | 1,003 (482) | 64 | 42 | 0 | 125 |
| | the turns of 1, with all stripes due at once | 1,588 | 71 | 71 | 0 | 24 |
| | 1 | **1,249** | 64 | 16 | 0 | 205 |
| | 1 and 2 | 528 | 64 | 14 | 0 | 214 |
| 12, 5, 4 KB | as in 0.2.0 | 3,079 (1,713) | 69 | 54 | 51 | 63 |
| | 1 | 1,844 | 17 | 4.6 | 0 | 196 |
| | 1 and 2 | 1,582 | 17 | 4.5 | 0 | 202 |
| 7 of which 2 die at the edge, 20, 12 KB | as in 0.2.0 | 960 (478) | 63 | 47 | 0 | 81 |
| | 1 | 1,017 | 62 | 20 | 0 | 258 |
| | 1 and 2 | 679 | 62 | 18 | 0 | 263 |

Changes 3 and 4 do nothing among five equal offices or more.

On real peers, four voters took 300 appointments a second on kernel-shaped lines of 5 Mbit/s, with epochs of 400 blocks and default settings. These were debug builds on a busy machine, and no history was checked.

| design | served a second in the worst 20 s: before the edge; after | offered for the archive in 45 s, MB |
| --- | --- | --- |
| as in 0.2.0 | 259; 48 | 162 |
| 1 and 3 | 279; 156 | 65, of which some went to the peer itself |
| all, two runs | 279; 219, and 295; 281 | 1 |

We did not trace the dip to 219. The archive sent nothing in that spell, and the simulation's tests were sharing those cores.

## Wrong guesses

- **That a voter with 50 seats has every block.** On a slow line it lacks about one in twenty, which the quorum decided without it. It then asked for the whole stripe, ran out of patience after 1.2 s, and asked the next peer.
  So change 3 by itself nearly doubled the bytes.
- **That sending nothing twice would be enough.** With long turns and no spreading the bytes fell by 85%, and the slowest booking grew. The burst does the harm.
- **That a stripe is a fine enough step.** Its parcels take 4 MB, so at 20 Mbit/s the schedule alone was no better than 0.2.0.
- **That more repairers would matter.** Two did as well as eight in the one case that we tried. We kept 16, since the ring must be long enough for three different repairers, and by arithmetic two cannot carry a busier log on such lines.

## The cost

A busy epoch is safe after a little over half of the next, where it took a fifth to a third. Its seats hold it meanwhile. A peer that retires waits that much longer to stop, and longest on a log that has gone idle, which makes a block a second.
The schedule counts blocks, so while the log is stalled, the stripes that are not yet due stay on the seats alone.
A repairer holds up to 8 MiB of parcels. Archivists of 0.2.0 do not know the schedule, and take their turns by silence, so a mixed federation still has its burst.
A peer that returns midway takes the stripes that it missed by silence too, and so may send them as a repairer to peers that have them. Among seven, that repeated 15 parcels, and the fullest tenth had 49 MB.

## The delays between sites

`--site-delays` took up to 16 MB from a link, below its lanes. It now has a window for what a caller sends, which starts at 1 MiB and shrinks while the socket makes writes wait.
In `a_slow_socket_holds_the_writer_back_and_is_kept_busy`, 17 MB were out of the lanes' reach before, and under 0.4 MB are now. We did not run it on shaped lines.

## Not built

| option | why not yet |
| --- | --- |
| A link learns its speed from delay, as LEDBAT does | Frames have no echo, so the delay must come from `TCP_INFO`, on Linux only, or from a new message. Folds share the background lanes and must not starve. [Snapshots still need it](../bugs/archive/snapshots-starved-rounds.md): a chunk of 256 KB is a second of a line of 2 Mbit/s |
| The archivist takes its pace from how long its fetches take | A silent or distant holder looks like a slow line, and would slow repairs |
| Members dial keepers from the draw on | `KeeperDialer` is already even, but needs the registry, which a new member has only [shortly before the edge](epoch-edge.md#bursts). It would first need the keepers' lists alone, with a proof. [Keepers now call instead](an-even-edge.md) |

Nothing here was run in a large pool under load. Among 20,000 peers the [slow first rounds](../measurements/where-the-time-goes.md#the-worst-seconds) came while archivists were still letting the pool settle, and with 35,000 to 48,000 handshakes a second.
So the dials are the likelier cause there, and this schedule should not be expected to cure that edge.
