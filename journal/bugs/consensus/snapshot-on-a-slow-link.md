# A member on a slow link never finished a snapshot

## How it showed

One peer of four missed 55 heavy blocks, and came back on a link of 5 Mbit/s as another went down. It needed a snapshot of 45 MB, which that link
brings in 72 s. No one lied, and after 1,800 s the log had not moved.

## The cause

A member asked again every 2.1 s at most, however long a part took, and so filled its own link with copies. An answer counted only from the last three
members that were asked. And after six questions in vain it threw away all that had come.

## The fix

- A question is good for one answer, however late.
- A fresh snapshot takes over all that has come of the last. The newest wins, so a liar who answers first cannot hold a member to an old one.
- A member waits half as long again as the last part took, and 0.3 s more after each question in vain if that is longer, up to 30 s.

Only a part from one of the last three members asked puts off asking for a fresh snapshot. Otherwise liars could save up their answers, and feed
an old snapshot a row at a time. The pace is the time since the last part that was of use, so a liar cannot make it longer than the member really waited.

The cost: a member that is cut off in the middle of a snapshot may wait up to 30 s to ask again, where it waited 2.1 s. Nothing changes for one that lacks only deltas and is under 48 blocks behind.

## It was still slow

A separate reading of this journal found that this was not among the known issues. The log resumed after about 420 s at 5 Mbit/s, 1,000 s at 2 and 2,000 s at 1, which is five or six times what the snapshot alone needs.
Parts waited in one lane behind the early copies, and behind all else that is sent to the peer. With ten peers it took 830 s at 5 Mbit/s and 2,200 s at 2.

Links now drop the repeats of a long message that they have yet to send, and [a keeper's transfers](../storage/keeper-on-a-slow-link.md) are paced and have other lanes. Measured again at 5 Mbit/s, the log resumed 193 s into the test
before those changes, and 90 s into it after them. The snapshot alone needs 72 s. The changes were not measured apart, nor at other speeds.

## What is left

While a busy log moves on without it, members keep a snapshot's sources only for seconds, so such a peer catches up when the load falls.

## Tests

`sim`: `the_log_resumes_when_a_peer_on_a_slow_link_comes_back_to_a_large_snapshot`, which stood still for all of its 1,800 s before. It now allows 150 s, with a stand-in for flow control.
`the_log_resumes_when_that_peers_repeats_all_queue_in_the_network` has none, takes longer than that, and allows the first 1,800 s.
