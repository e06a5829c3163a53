# Making a facility read every facility

**How it showed.** Setting up a run at the peak failed after some thousands of facilities. One more cost 6 KB of proofs among 5, 163 KB among 1,005 and 1.25 MB among 7,528. A trailer's first run read all of that day's runs.

**Cause.** The refusal of [a name that differs only in spacing](names-that-raced.md) listed every facility, inside the transaction's attempt.

**Options.**

| option | verdict |
| --- | --- |
| Ask only the two deeds that racing makers already conflict on | Two point reads. But release 9647447a took no deed for a name's spacings, so a log that it ever wrote, or one restored from such a log, would miss its names. A deed also does not say which spelling has it |
| One scan, with a range for each place where the first space could be | One round trip, but `yard 1` is a prefix of a ninth of all names that start with `Yard`, so a range is as large as the list |
| Seek: read four rows after the first possible spacing, work out the next spacing that could follow the last of them, and seek again | Right for every log, in a number of reads that follows the name's length. But the reads are sequential, and each has its own proof |

**Fix.** The first and the third. Two absent deeds rule a rival spelling out in a log that was founded on protocol version 3 or later and follows no other. Otherwise, and to name the spelling in a refusal, the gateway seeks.

**Cost.** Kilobytes of keepers' answers for one request, on one peer, two seconds after the others were made. Names are `Yard 0` and up, which is the seek's worst shape.

| facilities | 0.2.0, a new name | now, a new name with a space | now, with none | now, a refusal, which seeks |
| --- | --- | --- | --- | --- |
| 5 | 9.1 | 3.9 | 2.3 | 8.4 |
| 1,000 | 159 | 8.6 | 4.7 | 40 |
| 10,000 | not run | 11.7 | 5.1 | 90 |
| 100,000 | not run | 10.1 | 7.0 | 32 |

What still grows is each proof, with the trie's depth and the runs that are not yet folded. A modified client that takes no deed for its spacings is no longer noticed in a new log. It could always make such a name itself.

**Tests.** `making_a_facility_or_a_run_reads_no_list_of_the_others` fetched 144 KB among 900 before the fix. `skipping_passes_over_no_spacing` compares the seek with a brute-force search.
