# After 255 skipped rounds the log could stop for good

## How it showed

Two clocks of four were a minute out for an hour, so every round was skipped. Their operators put them right and restarted, one after the
other. All four peers were then up and correct, and nothing was ever saved again.

## The cause

A seat notarizes only if it has a skip certificate for every round since the parent's. It asked for those from the last *certified* round
on, and an answer has the first 255. So it was sent the same 255 for ever, and never one that it had missed after them.

## The fix

A question starts at the first round that the seat lacks (`Agreement::first_lacking`), less 32 rounds, in case one of those was certified.
A round has two certificates at most, so whoever holds the one that is lacking always sends it, with at least 95 rounds from there on.
If the proposed parent lacks something else, that is a second question, so a leader that names a false parent cannot take the place of the first.

Someone does hold it. The seats that ended the next round had it in their journals before they voted, and 68 of them are honest.

It changes no rule of agreement and no format. While a round has been certified in the last 32, the question is what it was.

## What was tried against it

By reading, and in vain: a proposed parent whose round is far ahead, is before the last certified one, or notarized another block. None costs more than a look at the
rounds up to the present one, or displaces the first question. A member that has pruned the round that is asked for sends its tip's certificate, which ends that round.

**Only the present committee is asked,** which looked like the fault of [asking only a block's voters](only-voters-were-asked.md), and is not. Those voters never changed. A seat needs no old certificate to vote to skip,
so rounds go on, and each draws its committee anew from the whole pool. Whoever holds the certificate is soon in one.
In `a_certificate_is_fetched_from_its_one_holder_though_that_is_not_in_the_present_committee`, only a member with 0.3% of the stake gives it. That passed with nothing changed.

## Tests

In `sim`, `the_log_resumes_when_wrong_clocks_are_put_right_after_300_skipped_rounds` and `the_log_resumes_when_a_peer_comes_back_to_300_skipped_rounds`.
Both stood still for all of their 1,800 s before.

No seed had an outage that long. Now one in 23, if it has up to ten peers, ends its faults with three minutes of slow machines and 270 skipped rounds,
after which each peer in turn misses a few (`sim/src/outage.rs`). Without the fix, seed 114 never resumes. Seeds' epochs are too short for a long chain, and their links never fill, so only scripts have those.
