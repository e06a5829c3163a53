# Only a block's voters were asked for its state

**How it showed.** Three real peers of four came back with damaged journals, and were given `--trust-disk`, as the runbook says. The fourth had everything.
Every round was skipped from then on, through restarts too, and `status` said that enough seats were up but agreed on no block.

**The cause.** A member that lacks a block's state asked only the members whose votes are in that block's certificate. A certificate has little more than 134 seats,
so here it had just the three. They asked each other for good. With the fourth among the voters, the same run went on at once.

**The fix.** Each question still goes to a voter. After eight that no voter has answered, it also goes to whoever sent the last of the snapshot, to one that sent some before, and to any member of the tip's pool or the next.
A member that was the only voter asks any member at once. Answers are checked as before, so no one is trusted more.

**Tests.** `sim`: `peers_that_signed_the_last_block_and_lost_their_data_get_its_state_from_one_that_did_not_sign`, and on real peers `outside/keys/cases/survivor_is_not_asked.py`. Both fail without the fix.

**A first fix was wrong.** After eight questions, answered or not, it asked any member of the block's pool in place of a voter. It fails each of these tests:

- `voters_that_answer_are_not_passed_over_for_members_that_do_not`: with a third of 40 members silent, a snapshot of 20 parts took 20 s and not 1.
- `the_one_member_that_has_the_state_is_asked_for_all_of_its_parts`: each part was asked of a member by lot, and the snapshot had not come in an hour.
- `a_peer_that_alone_signed_the_last_block_and_lost_its_data_gets_its_state_from_the_others`: with no other voter to ask, no question was ever counted.
- `a_pool_that_closed_its_epoch_and_lost_its_data_gets_the_state_from_a_newcomer_to_the_next`: the next pool was never asked.

The last two go on to show that the log stays stuck until the emptied peers are vouched for, and then resumes with its booking and takes another. Those peers hold a quorum, so the simulation
lets them have over 66 faulty seats, and send a recalled vote without its pieces. It still fails two roots at one height.
A second reading took each excuse away in turn. Both tests need the one for the seats, which now begins only when the peers are vouched for. Only the last needs leave to contradict a lost vote, a skip
in the round that then certifies, so the other no longer has that. No other test sets `may_damage_a_quorum`.

**Tried against it.** With the first fix, all four peers were killed under load fifteen times, and three came back on trust with empty or old disks. The log went on each time, with every confirmed booking.

**A liar could take the holder's place.** At first only the last member to send a part was asked again. A liar that sent a little after each of the holder's parts was always that one, so the holder was found by lot
each time, and 20 parts had not come in an hour. Now one of the earlier senders is asked too. `a_liar_that_sends_the_last_part_does_not_hide_the_one_member_that_has_them_all` fails without that.
Liars that have each sent something true still share that lot with the holder, and so slow it in proportion.

**The cost.** While no voter answers, up to three more members are asked each time, and may send the same part. Each part then waits for the voter first, up to 30 s,
so 20 parts from the one holder among 40 take about eight minutes. No format has changed.
