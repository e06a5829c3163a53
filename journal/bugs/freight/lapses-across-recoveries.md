# A lapse changed its sequence, and its history needed old blocks

**Found by** a separate check of recorded requests. Making lapses revisions had caused both.

**How it showed.** A second recovery changed an old lapse's sequence from 1 to 100000. With the blocks from before a recovery lost, its history was 503.

**Cause.** Every earlier lapse counted in the last generation but one. A lapse's height is found by bisecting headers.

**Fix.** The first headers of earlier generations place a lapse. A history that cannot bisect gives the first block known to be late enough, as `lapse-by-HEIGHT`.

**Test.** `freight::revisions`.

**Cost.** Such a history takes up to 4 s.

**Left.** An export keeps no dates of generations. So a lapse from before a restore, or from before a generation whose first header is lost, still gets a higher sequence at the next recovery or restore.
`a_lapse_from_before_a_restore_keeps_its_sequence_through_the_next` was expected to fail until [genesis files and exports carried the dates](generations-have-dates.md). Three rules that need no dates were worked through, and none was built:

| rule | why not |
| --- | --- |
| A lapse never leaps, or counts in the earliest generation that it may be of | It could get the sequence of a lost confirmation, and a calendar would go on showing a door that is gone |
| A lapse always leaps past every generation | Every ordinary lapse would get a huge sequence |
| Later rows of the page date the generations | A past day gets no rows, and a sweep hides some |

An exact fix needs a genesis that carries the dates of all earlier generations, through recoveries and restores. Until then the sequence only ever rises, and the state is right.
