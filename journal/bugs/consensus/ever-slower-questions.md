# A member that lacked 600 deltas asked for them ever more slowly

**How it showed.** After a merge, `the_log_resumes_after_600_notarized_blocks_though_a_liar_offers_false_deltas_for_all` stood still for all of its 600 s.
The peer that had come back was not stuck. It had applied 504 of the blocks, with 64 questions, and by then waited 20 s between two.

**The causes.** Two fixes met, and each had a flaw that the other made costly.

- [A long chain](long-notarized-chain.md) is traced first, which leaves some of its deltas held here and there. A question ended at the first delta that was held, so most brought three or four blocks and not 64.
  A liar could have brought that about too, by offering every other true delta.
- [For slow links](snapshot-on-a-slow-link.md) the wait grows by 0.3 s with each question in vain, up to 30 s. But every question counted as in vain until the *newest* block was applied, so the time grew with the square of their number.

**The fix.** A question reaches to the last delta that is missing among the next 64. And the wait starts afresh whenever 64 blocks have been traced or applied.

These are the seconds until the log resumed:

| seed | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before | over 600 | over 600 | 488 | 324 | 231 | 169 | 230 | 147 |
| with only the longer question | 143 | 101 | 91 | 43 | 55 | 71 | 53 | 49 |
| with only the fresh wait | 177 | 200 | 153 | 156 | 157 | 135 | 117 | 161 |
| with both | 56 | 31 | 42 | 32 | 26 | 68 | 27 | 51 |

**The cost.** An answer may repeat deltas that are held. It is no longer than an answer could be before.

**Thought of, and dropped.** To start the wait afresh at every delta would fill a slow link with copies again. To put off the next question while deltas come would let a liar send one a second, and no one else would be asked.
So only true blocks count, only a whole answer's worth, and never while a snapshot's parts are being fetched.

**A wrong guess.** That the wait was the only cause. With that fixed the test passed, but took 56 questions where about 20 would do.

**Tests.** `sim`: that one, and `a_peer_fetches_600_notarized_blocks_within_two_minutes`, whose limit neither half of the fix meets alone.

**What was tried against it.** A parent from over 128 blocks below the tip is not kept, so its delta counted as traced at every call. A liar that offered such deltas kept a member that was far behind at its shortest wait, however slow its link.
Those no longer count: `a_liars_old_steps_do_not_count_as_progress_each_time_that_they_are_traced`. By reading, holes and false deltas cannot keep the next block from being asked for, since the span still shrinks to one.
