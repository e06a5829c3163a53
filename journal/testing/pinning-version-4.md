# Pinning protocol version 4

Release 0.3.0 counts as released, so what it stored must open in every later release. Before any fix changed a reader, `scripts/make-v4-fixture` recorded two federations with that release, and `tests/test_version_4.py` holds each later program to its answers.

The story and the tests are [version 3's](pinning-version-3.md), moved to `scripts/fixturestory.py` and `tests/released.py`. Version 4's story adds owners' moves, stated times, extensions, stops, a synced sheet, private fields and directions.
The test compares 195 repeats, 295 reads, 20 receipts and what two webhooks owe. The archive has 1.76 MB.

## Batches whose markers are named oddly

That release names a sheet's row by the way release 0.2.0 would have read it. If that reading fails, the name comes from the present reading, with its shared and private columns. A fix that gives every row one name could therefore lose old request keys.

So the fixture has keyed batches of each such kind: a day headed `Appt Date`, a data frame's unnamed index, a date with a time of zeros, a list with private fields, and workbooks with date and time cells, merged cells and a load that is shown with leading zeros. Two more went through the command line.
In each, one row stands, one was booked and then cancelled, and one was `taken` and is free now. A program that loses a marker books one of the last two.

## A backup with every file

Version 3's backup came from a founder's folder, which has no consent to an upgrade, so no test noticed that 0.3.0 refuses a backup that has one. This fixture also has the backup of an invited laptop with every file that 0.3.0 can put in one. The test compares the restored files' digests, and does not start that laptop.

## Wrong guesses

- Version 3's story marks no-shows in the year 2100, which 0.3.0 refuses. Those visits now begin at the next five minutes of the clock, and the maker waits for that.
- `time.sleep` fails with EINVAL under `faketime` with `DONT_FAKE_MONOTONIC`. The maker waits in `select`.

## Seeing it fail

In a copy of the fixture, the odd batches were given other keys, and one bit of the full backup was flipped. Each failed its own test. No fault was planted in the program itself.
