# A write of just under 64 KiB missed one payload after another

**Who found it.** A separate test of the core, on real peers with uplinks of 2 Mbit/s, where such a write took up to 17 s.

**The cause.** Two limits disagreed. A batcher gives a transaction of over 32 KiB back as "busy" once it has missed a few payloads. But a leader [kept a late one](large-write-on-office-uplinks.md) for its next payload only if it was over 64 KiB.
Between the two, each copy came too late and was dropped, and the client began again.

**The fix.** Both limits are now 32 KiB. A part can have four such transactions, so a leader keeps all of a late part's, and not only the last. No rule of agreement and no encoding changed.

The slowest of eight writes of 64,000 bytes, in the simulation at 2 Mbit/s, one run each:

| offices | `upload_kb_per_s` set: before | after | not set: before | after |
| --- | --- | --- | --- | --- |
| 3 | undecided | 4.0 s | 5.8 s | 9.2 s |
| 4 | 27.3 s | 6.7 s | undecided | 14.4 s |
| 8 | 24.7 s | 9.9 s | too old | 21.4 s |
| 12 | undecided | 13.8 s | undecided | undecided |

**Wrong guess.** We first suspected the seats' timeouts. Nor could we repeat the 17 s on real peers of one machine, where only uplinks were slow: four peers took 2.1 s at most, and eight 3.6 s.

**Test.** `writes_of_just_under_64_kib_are_saved_among_slow_offices`.

**Cost.** A leader may hold 128 KiB more for each batcher. A transaction of 32 to 64 KiB whose second copy is late too now waits for that leader's next round, as longer ones did.

## What is left

With no upload limit, dozens of rounds are skipped while such writes are sent, and writes of 80 KB fare no better. Why was not traced. By reading, seats allow for links of 5 Mbit/s, and for no delay at all below 128 KiB.
`writes_of_just_under_64_kib_are_prompt_among_slow_offices_with_no_upload_limit` shows it.
