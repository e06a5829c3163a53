# Pinning protocol version 3

Release 0.2.0 promised that what it stored opens in every later release, and nothing tested that. The fixtures of versions 1 and 2 have no row, marker or proof that version 3 wrote.
So before any rule changed, `scripts/make-v3-fixture` recorded two federations with that release, and `tests/test_version_3.py` holds each later program to its answers.

## What is compared

The test of version 2 names a few fields of each repeat. Here the maker sends every request again at its end, and the test compares whole answers: 150 repeats, 202 reads, 10 streams and what two webhooks still owe.
A later program may add fields and reword messages.

"Added fields are allowed" was too weak at first. Release 0.2.0 leaves `arrived_at` out of an appointment whose arrival a no-show has erased. A program that read old marks by a newer rule would have added that field, and passed.
The test now lists the fields whose absence has a meaning.

Two of 0.2.0's answers differ from its own when the folders are opened again. The list of stranded appointments has a `day` that depends on the date, which the maker drops.
A late post gives `start` in the facility's present time zone, so the appointment whose time zone changes belongs to a broker with no webhook.

## Two federations

An import makes every version a digest, and adds the federation's identity to every cursor. One federation that began with an import would therefore have pinned neither the bare cursors nor the plain versions that most users hold.
The first federation has no import. The second, with two peers, is founded on the first one's export, so its imported rows include claims and markers. It costs under 100 KB.

## Size

Nearly all of the archive is erasure-coded pieces, which do not compress.

| the story | blocks | archive |
| --- | --- | --- |
| one request at a time, and each `rekey` waited for | 727 | 2.09 MB |
| independent parts at once, during both waits of `rekey` | 399 | 1.67 MB |
| the same, with epochs of 32 blocks in place of 12 | 381 | 1.16 MB |

## Seeing it fail

Nine faults were planted in a copy of the fixture, and each failed its own test: a request key that is not found, a mark's time, a further row in a sheet, a cursor that skips a block,
a post under another id, a lost `tokens.toml`, and one flipped bit in each of a receipt, the backup and the export. No fault was planted in the program itself.

## Side by side

`outside/run side-by-side` used to begin on release 9647447a, and its checker excused five kinds of view that only that release got wrong. It now begins on 0.2.0, and excuses nothing.
Three gaps were closed too. Peers had restarted only between faults. No peer had been ready while another still ran the old program. And a `kill-all` could have hidden an upgrade that stops the log, so one run has no faults.
