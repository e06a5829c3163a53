# The checker

Figures were measured on an Intel Xeon (Emerald Rapids) VM that was also compiling, in single runs.

## The problem

Every claim that the promises hold rests on judging what clients saw. The judge must not share the peers' mistakes,
must never cry wolf, and must get through ten minutes at 40,000 a second: 25 million operations, on many machines.

## Replay, and no search

Checkers for ordinary databases search for a serial order, or for a cycle that forbids one, because the database does
not say what order it chose. Ours does: each receipt proves a height and an index, and each read names its height.
So there is one order to try, and a stronger thing to check: not that *some* order explains the reads, but that the
*certified* one does. We did not build a search.

`check/` imports nothing from `proofs`, `protocol` or `client`. It states the window, the limits and the rights
again in `rules.rs`. That repetition is on purpose.

## Facts, by folder

A replay into one big map is serial, and needs the whole history in one place. But nothing said about one folder bears
on another. So each record is broken into 48-byte facts ("read this at 410", "wrote that at 413/52"), which are
sorted by folder and key, and each key's life is replayed by itself. A listing becomes a read of every key that its
folder ever held, which is how a phantom or a missing row shows. A block is filed like a folder, so its roots and
positions meet too. The same cut serves for cores and for machines (`slices.rs` has the three steps).

Strings are not interned in a table, which every thread would have to share. They become 64-bit fingerprints, two for
a key, and the few keys that a verdict shows are found by reading the histories again. The trace stays on disk.

| operations | files | threads | time | CPU | memory |
| --- | --- | --- | --- | --- | --- |
| 1.0 million | 0.8 GB | 32 | 0.7 s | 13 s | 0.56 GB |
| 25.0 million | 21.5 GB | 8 | 37 s | 278 s | 10.5 GB |

These were `bookings` traces with histories made by a throwaway serial store, and the files had just been written.

## Unknown attempts

This is the only hard part. Ignoring their keys is sound, but goes blind just where faults are. Trying every
combination is exact, but a partition leaves thousands at once. Both were turned down without being built.

An unknown attempt has few fates: out, or one of 32 choices at one of 65 heights. We keep them as bits, and let each
key strike out the fates that it makes impossible, again and again until nothing changes. Seeing its value puts it
in, no later than that read. Seeing the old value rules out the heights before. A rival's commit on a key that it
checked rules out the heights after. An attempt with no fate left was half applied.

Each step is a plain implication, so there are no false alarms; the tests run honest histories in which up to 90%
of the answers go missing. It is not complete. Where two unknown attempts would write the same value, as on a
counter, neither is forced in, and a contradiction that shows only by trying both is missed. A key that no one reads
again says nothing, which is what `workload read-back` is for.

## What it cannot see

- A choice whose keys lie in different slices is not caught when it is passed over though free. The whole check sees it.
- It takes a history's word for the heights, roots and proofs that the client verified.
- It knows nothing of revoked keys, so `denied` for a broker's own key counts as a wrong result.

## A wrong guess

We first refused a trace with a repeated id as unreadable. Running every planted violation through the slices too
showed the flaw: an operation that a history repeats is copied twice into its slice's trace, so the slice stopped
with an error instead of a verdict. It is now one more violation.
