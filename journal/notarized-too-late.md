# On slow machines blocks were notarized and never saved

## How it showed

With every vote taking 7 s, block 81 was notarized after ten minutes and only block 5 was saved. No one lied. Starved machines gave stalls of a
minute or more, which ended with several blocks at once. Those in [landmarks](landmarks.md) may have been the same, but their logs are gone.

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
The cost is that after such an outage each liar that leads before an honest leader can hold its round for that long. So it stops at two minutes, and votes that all take longer still save nothing.

Both are known issues, with tests. A liar whose votes were a minute late during an outage put off the log's resuming from 8 s to 114 s. The waiting seats hear one peer vote to skip, and nothing from another.
They would hear the same if the first were the liar and the second were slow, so no rule can be quick in the one case and patient in the other.

## Tests

`sim`: `seats_learn_to_wait_when_every_round_is_notarized_only_after_they_have_given_up` and `blocks_are_saved_though_every_vote_takes_twenty_seconds`.
`protocol`: `leaders_that_are_late_on_purpose_get_at_most_half_of_the_longest_timeout` and `a_seat_waits_for_slow_votes_within_a_bound_and_only_while_all_are_slow`.
