# Rules that wait for nothing

Each of freight's requests read, decided and submitted in one async function, so a rule could be tested only on a
running federation, and lists, feeds and edits each worked out an appointment's state in their own way.
[How freight decides](../../docs/design/freight.md) describes what replaced that.

## How a pure rule reads

What a rule must read depends on what it has read. A twin's page, a former plan and a cancelled row are needed rarely.

- **Fetch all that a request might need.** Simple, but every booking pays for the rare cases.
- **Async rules over a trait, with a fake for tests.** The smallest change, but nothing keeps a wait or a clock out of a rule.
- **A rule stops with a `Need`, and runs again once that is fetched.** This was built. An ordinary booking's facts are
  fetched beforehand, so only the rare cases run twice.

## Size

Files of tests are left out. About 330 of the new lines are three fixes that came just before.

| | before | after |
| --- | --- | --- |
| lines | 23,006 | 24,643 |
| async functions | 340 | 307 |
| files that parse rows | 20 | 18 |
| files with `impl Freight` | 56 | 46 |

The crate was meant to end smaller, and did not. `rules` and `replay`, about 6,500 lines, have no async function, but
version 1's histories, feeds and stored repeats are still read in `ops`. They can go with version 1.

## Old against new

New gateways ran beside the former program's on one federation. Generated requests went to each, and each was asked for
lists, day sheets, free times and histories. Of 5,262 answers and views, one differed, in the order of a trailer's
bookings, which are sorted by a random id. The histories had no rows of version 1, which only the upgrade tests cover.

## Cost

One run each, with two peers on a busy machine. Each row names one of 256 doors, on one day.

| batch | before | after |
| --- | --- | --- |
| 2,000 rows | 11.2 s | 4.9 s |
| 5,500 rows, as a dry run | 4.5 s | 3.2 s |
| 5,500 rows | 42.7 s | 32.1 s |
| the same after `evict-all` | no answer in 100 s | 40.9 s |

Each row used to scan its whole page, and now finds its rows by tag. The aim was a few seconds, which freight cannot
reach alone. Seats let a holder add 2,048 rows to a page in a window of 64 blocks, so 5,500 rows wait out two windows,
which is about 26 s.

With four peers at 6,000 appointments a second, two alternating pairs of 8 s runs took 1,138 and 1,201 µs of CPU an
appointment before, and 988 and 1,093 after. The load driver, which did not change, fell by as large a share in the same
runs. So these show only that booking is no dearer. Latency was the same.
