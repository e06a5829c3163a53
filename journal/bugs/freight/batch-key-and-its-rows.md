# A batch's request key did not cover what named its rows

**Found by** two separate tests, of freight's rules and of the clients. A sheet whose days were headed `Appt Date` was sent again under its key with `--share`, as the first run's warning advised. A cancelled row came back, a final `taken` was booked, and with `--second-door` one row got two doors. Two lists that differed only in `private` also passed as one request.

**Cause.** The key was held to a digest of the rows as 0.2.0 read them. Where that reading made no booking, a row's marker was named by its present reading, with the shared and private columns, any end and any time zone. The digest had none of those.

**Fix.** `ops/batch/binding.rs` stores one more marker before any other. Its digest is of every row in full, so whatever can name a marker is covered. Its value says which columns were shared and private, and a repeat names its rows' markers by that first choice.

| option | why not |
| --- | --- |
| name such rows by all of their cells | a gateway of 0.3.0 beside a new one would not find those markers, and would book them again |
| change the key's own digest | the same gateway would refuse the next step of a batch |
| refuse another `share` | the reference promises that a batch is one request whatever its `share` |

The digest is of the rows with no column shared or private, since a fault in such a column refuses a row. The first form used the present choice, and a repeat with `private` then called a booked row `invalid`.

A key of 0.3.0 has no binding. Its repeat looks under the present choice and under none. It is refused if the key has booked other rows nearby.

**Cost.** A new keyed batch waits for one more block, and makes two more reads. A repeat makes one more read, and a keyed sheet that shares columns or keeps some private is parsed once more. A single booking is not touched.

## What is left

Under a key of 0.3.0 that booked no row, a repeat with another choice of columns, or other private fields, decides its refused rows again. Nothing is booked twice.

**A failed attempt** refused a sheet if none of the markers that its choice names could be found. A rolling upgrade then showed the price: a sheet that 0.3.0 had bound, and that was cut off before its first row, was refused for good though it was the very same request.
The two cases leave the same rows in the log, but for markers whose names are keyed digests of a choice that 0.3.0 did not record. A sheet with n other columns has 3^n of those, and a list's private fields can be anything.

A gateway of 0.3.0 refuses a later step of a keyed workbook as `key_reused`, if a newer gateway took the first step and some cell shows another text than it holds. The key's own marker has the digest of the cells as shown.

## Tests

`tests/test_one_key.py`, whose seeded repeats draw the choice of columns, and the two tests of oddly marked batches in `tests/test_version_4.py`.
