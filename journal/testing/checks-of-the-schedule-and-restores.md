# The outside check of the archive's schedule, restores and tickets

A checker who wrote none of the code tried what [the last check](checks-of-version-4.md) had not reached, on an optimized build of f0d838ea and a busy machine. Each recorded run had a new seed, and ran once.
**No confirmed write was lost, and no door went twice.** Two bugs showed, a crash and a wrong answer. Both were found by reading the code behind one promise, and none of the runs under random faults met either.

## A voter panics while it mends an epoch that it is archiving

[A voter with 50 seats](../decisions/archiving-by-schedule.md) asks for single blocks of a stripe. The archive's reader, which mends the block store, asks for whole stripes. The fetcher knew a request only by its bundle and first block,
so for a stripe's first block the two shared one fetch. If the single block was asked for first, the reader indexed past its end, and the peer exited. In the other order the voter took the stripe's last block for its first, blamed the epoch's coding, and rested for 20 s.

The reader is used only once the seats have failed to answer in time, so it takes a slow line. `mending_meets_the_schedule` delays one of four voters by 0.55 s each way, and damages four in nine of its blocks.
Both tries panicked. Of three tries with three in seven damaged, two blamed the epoch and one showed nothing. By reading, a task that is begun again within 4 s could also join the short fetch, store one block for a stripe, and report the epoch as held. That was not tried.

## The ticket of a lost booking says "failed"

[The fix for an abandoned block](../bugs/client/ticket-of-an-abandoned-block.md) took a ticket for an old log's only if it had read below the new log's first height. A booking that read a lost block was looked for in the new log, and "never will be saved".
So if a recovery loses many blocks, only the first lost bookings get the right answer. `ticket_read_in_a_lost_block` shows that with no race.

That fix's change to its test only removes an excuse, so the test is stricter. By reading, the flag that the fix relies on also ignores blocks that a false salvage hides, which `--accept-loss unproved` accepts.

## The archive's schedule

No part of the outside check had epochs of 200 blocks, so none had ever run the schedule. The parts `archiving-*` strike within 60 blocks of each epoch's end, with deaths, wipes, old disks, restarts, cuts, stalls of 25 s, and a retirement whose disk is then deleted.
They go on until every peer has pruned its first 1,024 blocks. Then they audit the log, and read every write from its block with the spare seats dead. At last every WAL is deleted.

| part | seed | faults | confirmed writes, all found | found again with no WAL |
| --- | --- | --- | --- | --- |
| `archiving-4` | 8201 | 9 | 9,369 | 389 of 389 |
| `archiving-7` | 8202 | 9 | 9,368 | 378 of 378 |
| `archiving-side-by-side` | 8203 | 9 | 9,348 | 395 of 395 |

Pruning rests on a certified record of safe epochs, which the schedule does not touch. A retired voter stopped by itself about 700 blocks after its replacement was invited.

## The recorded runs

| part | seed | faults | calls | violations |
| --- | --- | --- | --- | --- |
| `keys-16` | 8204 | 34, with no full disk drawn | 49,762 | **1**, [of the checker's](#a-gap-in-the-checker) |
| `freight-upgrade`, from 0.2.0 | 8205 | 26 | 22,483 | 0 |
| `full-disks` | 8206 | 16, with four full disks and four wrong clocks | 25,655 | 0 |
| `dock-side-by-side` | 8207 | 52 | 38,533 | 0 |
| `freight-large-pool`, with epochs of 200 blocks | 8208 | 16 | 29,411 | 0 |
| `requests` | 8209 | not counted | 22,649 | 0 |
| `recovery` | 8210 | 4, and the recovery | 3,477 | 0 |
| `torture-destroy` | 8212 | 9 | 114,243 | 0 |

At height 1,045 of the large pool, four of its five closed epochs were safe, and none was overdue.

A try of `torture-destroy` with epochs of 200 blocks, on seed 8211, failed in its set-up and struck no fault. It waits about three minutes on an idle log for the first snapshots, which the registry asks for only after two epochs, or 400 s.
Seed 8212 ran the part as it stands, with epochs of 20 blocks.

### A gap in the checker

`keys-16` said that a booking with `replaces` was skipped though the old booking was there. A move had lengthened that one, and [such a move is skipped](../../docs/reference/namespaces.md). A move is that same request by another route, and the checker had the rule for one route only.
It now has it for both, and a new planted fault shows that a groundless skip is still caught. The same record then passes. The run was not repeated.

## The changelog's claims

All of these held. The scripts that are not named are not in the repository.

| claim | what was done |
| --- | --- |
| A closed log has one successor | `restores_change_nothing`: two namings race, all peers are killed, and the closed log is recovered and asked to name a third |
| A restore has all that was booked | The same, closing amid bookings while their gateway is killed |
| No `sequence` is raised, and a no-show's times come back | The same, through two recoveries and two restores. It also ran on a log that 0.2.0 began, without the bookings at the closing |
| Rows' checksums | `garbled_on_every_disk`. Also 300,000 rows that 0.2.0 had imported: the peers were killed four times at about the moment of conversion, and three copies of each row were then garbled. The shard was served 8 s after the start |
| The `never-voted` mark | Signatures 23 hours old count, and at 25 hours the log waits for `--trust-disk`. One signer whose clock is 25 hours fast also makes every founder wait |
| Invitations | A code fails after `cancel` and a crash of all, after a `revoke` that was killed and a roll-back of the inviter, and after either `rekey`. Other codes go on working |
| A keyless program's writes | In four firms, 15 request keys raced between plain writes and freight. None served both |
| An import shares only named columns | With and without `--share`. A sheet that 0.2.0 had imported booked nothing again |
| A laptop sees a closing | Four laptops outside the pool |
| Second doors, time zones, repeated refusals and a full archive | The six scripts that showed those bugs |
| No repeated tap evicts in the console | Only its own 26 tests of questions and marks, in Chromium |

## Not reached

- Upgrades from 882db9df and 9647447a, `old-cheats`, and sequences of version 1's bookings, for lack of those builds.
- Brokers whose names differ only in case, since `found` refuses them. Also the heights of a stranding, and nine changes of time zone.
- `slow-links`, `recovery-edits`, the older `cases`, `torture-churn` and `torture-gateways`. Pruning in a large pool, and a schedule of 1,000 blocks.
- macOS, Python and TypeScript as clients, and more than one machine.
