# On slow machines blocks were notarized and never saved

## How it showed

With every vote taking 7 s, block 81 was notarized after ten minutes and only block 5 was saved. No one lied. Starved machines gave stalls of a
minute or more, which ended with several blocks at once. Those in [landmarks](../../decisions/landmarks.md) may have been the same, but their logs are gone.

## The cause

A seat voted to notarize, timed out and voted to skip. The notarization then came, and the seat could no longer certify. The pacemaker took that
round for a success and forgot its backoff. Its other way to grow more patient stopped at half of the longest timeout.

## The fix

A round that is notarized after the seat has given up counts as a timeout, like a skip. A round in time halves a count of over three, and clears a
smaller one. A leader that is late on purpose adds to that count, as it always could by having its round skipped.

These are the longest stalls in ten minutes, in seconds, of eight honest peers in six simulated runs:

| each job and sync takes | with only a higher limit on that other way | with the fix |
| --- | --- | --- |
| 0 to 2 s | 16 to 30 | 16 to 37 |
| 0 to 4 s | 56 to 93 | 31 to 73 |
| 0 to 6 s | 95 to 191 | 54 to 159 |

So the higher limit, which we tried first and which passes the test, was not enough. The cost is that after a run of over three timeouts, a seat
stays more patient for a round or two. No rule of agreement changed.

## What was tried against it

The fix at first kept the higher limit too, and **that let liars slow the log.** Leaders who have their blocks notarized just after the seats give up drive that
patience to its limit. In a model of the pacemaker alone, with a third of the leaders doing so, the slowest round in a hundred went from 5.8 s to 11.4 s.
The limit is back at half of the longest timeout. The ranges in the table are the same with it and without.

## Votes that take over 12 s

That left seats waiting about 12 s at most, so with every vote taking 20 s nothing was saved. A higher limit on the backoff would let liars put off the log's resuming.

Now a seat that has voted also waits twice as long as the *quickest* of its last nine quorums took. Liars can raise that only while the log cannot move without them, and the first round of an honest leader undoes it.

## Votes that take over two minutes, and a liar's late votes

After such an outage, each liar that led before an honest leader could hold its round for that long. So the wait stopped at two minutes, which left two bugs: votes that all took longer
saved nothing, and a liar whose votes were a minute late during an outage put off the log's resuming from 8 s to 114 s.

Both had one cause: the wait rested only on past rounds, and took no notice of who had voted in the present one. If all votes are slow, a seat has heard from less than a quorum.
After an outage it has heard from a quorum, since the honest seats are one, and their votes are *split* between notarizing and skipping.

So the wait has no limit now, and ends 12 s after the seat has a split quorum's votes. Liars have too few seats to make one by themselves, and cannot hide the honest seats' votes.
The log resumes after 20 s, whether the liar was one minute late or four, and blocks are saved though every vote takes five minutes. No rule of agreement and no encoding changed.

That alone took 69 s among 102 peers, because a resent vote reaches only three more members each time. So a seat that still waits sends its votes to the whole committee at every tenth resend, and
from its own tenth resend on, a seat that has given up sends its votes to those that it knows to be waiting. That takes 28 s. We did not have every seat send to all, since a pool that has just restarted is short of time for handshakes.

**The cost.** A round of over 15 to 20 s has those further votes. Each liar that leads after such an outage, and before an honest leader, can still hold its round for 12 s, or by reading for about half a minute in a committee of over twelve members.
Seats that had learned to wait for one slow peer no longer do so in a round where another's vote to skip completes a quorum. So a peer that begins to skip every round only then stops the log, where before
it had first to cast one quick vote to notarize, which undid what the seats had learned.

**What was tried against it.** One attack worked. After the outage the liar proposes a valid block, with a parent that no certificate justifies. The seats decide the block and may not vote for it, so they never hold a quorum's votes,
and they waited twice as long as the liar had been late: the log resumed after 474 s, against 114 s under the old limit. Now a seat that has cast no vote in its round counts the round as split from when it decided the block, and the log resumes after 8 s.
With 30% or 60% of votes lost, or with peers restarting in mid-round, the log resumed sooner than under the old limit. Among 102 peers it took fewer votes in all, though twice as many a second.

## A liar that only skips, and one slow peer

Such a liar stopped the log for as long as an honest peer that was needed voted over 12 s after the others. It could before this fix too: the seats learn only from rounds that are notarized, and none is.
The waiting seats hear one peer vote to skip, and nothing from another. They would hear the same after an outage, from an honest peer that is back and a liar that has fallen silent.
So whatever time they give the slow peer, they give to each liar that leads. A separate reading of this journal suggested giving it only now and then.

Now, in a run of eight skips or more, seats wait 24 s in every eighth round, and half as long again each time (`consensus/late_votes.rs`). They do so only while votes to notarize do come after their rounds were skipped,
so an outage in which no one is late costs nothing. In those rounds a vote goes to all the seats that are next to wait, so that each can see it come late. Once a wait has helped it is kept, until a round is quick or is skipped all the same.
No rule of agreement and no encoding changed. Seats of release 9647447a do not wait, so it helps once the honest seats have all been upgraded.

**The cost.** A liar that sends late votes during an outage can add about half of that outage's length to it, if the log would have resumed in one of those rounds. Only four peers were tried.

## Tests

`sim`: `seats_learn_to_wait_when_every_round_is_notarized_only_after_they_have_given_up`, `blocks_are_saved_though_every_vote_takes_twenty_seconds`, `blocks_are_saved_though_every_vote_takes_over_two_minutes`,
`a_liars_quick_votes_to_skip_do_not_cut_short_the_wait_for_slow_votes`, `blocks_are_saved_though_a_liar_skips_every_round_and_one_peers_votes_take_twenty_seconds`, `the_log_soon_resumes_after_a_liars_late_votes_and_a_block_that_no_seat_may_vote_for`,
`the_log_soon_resumes_after_an_outage_in_which_a_liars_votes_were_a_minute_late` and `a_large_committee_soon_resumes_after_an_outage_in_which_a_liars_votes_were_late`.
`protocol`: `leaders_that_are_late_on_purpose_get_at_most_half_of_the_longest_timeout` and `a_seat_waits_for_slow_votes_only_while_all_are_slow_and_no_quorum_is_split`.
