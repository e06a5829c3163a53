# The outside check of protocol version 4

A checker who wrote none of the code ran [the outside check](../../outside/README.md) on the tests' optimized build of b6dd9c2f, with new seeds, once each. Up to six parts shared 16 cores of a busy machine.
**No confirmed write was lost, no door went twice, and no read was stale.** One part failed, for [a reason that release 0.2.0 shares](#the-failure).

That commit lacks [the archive's schedule](../decisions/archiving-by-schedule.md) and [the gate's first window](../decisions/first-window.md).

## The promises

The recorders hold each answer against [the numbered promises](../../outside/promises.md), which cover [the four main ones and those of doors and pallets](../../docs/promises.md). The changelog adds these:

| claim | checked by |
| --- | --- |
| A read index proves a read fresh | P12 and P96, in the runs below |
| 0.2.0 serves beside this release, and takes a folder back | `freight-side-by-side` |
| A replayed refusal has `repeat` | A script over the records of `dock`, `requests` and `freight-liars`: all 1,907 had it |
| A load gets no second door by a race, by `1200.0` or by dropped zeros | The scripts that showed those bugs |
| A sheet's time zone is obeyed or refused, and a full archive is reported | The same |
| An import shares only the columns that it names | One new script, with and without `--share` |
| `revoke` cancels invitations | One new script: the code enrolled a laptop before, and was refused after |

Those scripts ran with no faults, and are not in the repository.

## The runs

| part | seed | faults | calls | violations |
| --- | --- | --- | --- | --- |
| `freight-liars` | 8101 | 22 | 14,326 | 0 |
| `requests` | 8102 | 12, with two rekeys, a revocation and an expulsion | 20,134 | 0 |
| `dock` | 8103 | 14 | 7,882 | 0 |
| `keys-4` | 8104 | 34 | 20,937 | 0 |
| `recovery` | 8105 | 6, and the recovery | 4,612 | 0 |
| `freight-side-by-side` | 8106 | 48 | 37,712 | 0 |
| `power-cuts-4` | 8107 | 13 | 42,133 | 0 |
| `freight-large-pool` | 8108 | 20 | 21,839 | 0 |
| `recovery-edits` | 8109 | three recoveries | not counted | **2** |
| `old-disks` | 8110 | 3 | 3,454 | 0 |

## The failure

`recovery-edits` reported a move and a cancellation "over an unread revision". Both went the same way:

1. A booking was confirmed and read. A recovery then lost its block, as the run means it to.
2. The booking was sent again under its request key, and got the same id, door and time. An appointment's version is a digest of those, so it too was the same.
3. An edit named the version from the lost read, and was taken.

The revision that it replaced equalled the read in every field, so no one's change was overwritten, and the digest is as in 0.2.0. But [the guide](../../docs/guide/recovery.md) says that an edit which replaces a lost revision is refused, with no exception, and the checker holds to that.
A copy of the checker that allows only a revision equal in every field passed this record, and still caught all 27 planted faults. That change is not made, since the guide must say so first. The run was not repeated.

A wrong guess: that the digest leaves out an edited load, so that two different revisions could share it. `Remarks::in_version` adds that load.

## What reading the changed tests found

- The requests' checker stopped with a `KeyError` on a replayed "taken". That is fixed.
- A Python test wanted two fresh reads in a row to have different blocks. Over HTTP they had the same block in 20 tries of 20. The test now writes between them.
- No lifetime tells the lie `LateIndex`.
- `under_leases_a_gateways_first_booking_waits_for_no_proof_whatever_its_disk_held` looks for an urgent nonce in a header. A root that only the next leader took can be indexed and leave none, so on a busy log that test may miss a proof.

## Not reached

- The parts that the table lacks, among them `keys-16` with its full disks, `slow-links`, `upgrades`, `cases` and the three of `torture`.
- The changelog's claims on a closed log's successor, raised sequences, a no-show's times, a resume with no WAL, the `never-voted` mark, a keyless program's writes, the console and macOS. Rows' checksums met only the two flipped bits of `keys-4`.
- Python and TypeScript as clients, and more than one machine.
