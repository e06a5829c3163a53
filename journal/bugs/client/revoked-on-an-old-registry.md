# `revoke` stopped the log on the word of a peer that was behind

**How it showed.** One broker of four had revoked its last voter. Another's `revoke` of its own last voter should then be refused, since the empty seats stop the log within two epochs. It went through when the only peer
that answered at first had not seen the first revocation. The check for a broker's only copy of imported rows read the same old registry.

**The cause.** The checks took the registry as of any height that the client had heard of.

**The fix.** Without `--force`, `revoke` first orders that no one be revoked, and waits for the log's refusal, which is [a proof of freshness](stale-reads.md). The usual proof is not signed by the root key, so a flood
by the keys that are to be revoked could hold it up.

**The test.** `revoke_does_not_stop_the_log_on_the_word_of_a_peer_that_is_behind`.

**The cost.** `revoke` takes a block more. In a stall it says that nothing changed, where it used to leave its order undecided.

**A test that was changed.** `a_revocation_that_is_saved_late_is_never_said_not_to_be` gives `--force` now, since only that leaves an order undecided in a stall. It asserts what it did.

## Two brokers revoked their last voters at once

**How it showed.** Two brokers of four ran `revoke` on their last voters within a block or two of each other. Both were obeyed, so the log was bound to stop.

**The cause.** The log refused no revocation, so the check spoke only of what was confirmed before the command began.

**The fix.** The check has moved from the command into the log. Without `--force`, `revoke` gives a new order, `Retire`, which the seats refuse if the peer is its broker's last voter and the log cannot spare that broker.
They count as absent the brokers whose orders earlier in the same block left them with no voter present. After a resolution in the same block the order is out of turn, and the client gives it again.
`--force` gives `Revoke`, as before, which nothing that another broker does can have refused. Both orders have the same assured room in a flood.

**Tests.** `two_brokers_that_revoke_their_last_voters_at_once_do_not_stop_the_log` fails with the program from before the fix, and now also asks that one of the two is obeyed. `protocol` has the rule:
`of_the_last_voters_that_retire_in_one_block_only_those_go_that_the_log_can_spare`, `a_last_voter_that_retires_is_judged_by_what_came_before_it_in_its_block` and `a_peer_that_is_not_a_last_voter_retires_though_the_log_can_spare_no_broker`.

**The cost.** The seats decide otherwise, so genesis is of version 8, and an older one is refused. Nothing that could be encoded before is encoded otherwise.
A block in which a last voter is to retire has the seats look at every broker once, however many such orders it has. The command no longer fetches every broker's peers.

**What was weighed, and dropped.** A command could announce its intention in the registry, and then look for others', which needs no new rule. But an announcement that was left behind would hold up every other broker.
So would a limit of one such order in a block, which a liar could use up. And the stakes cannot be taken from the block as it stands at the first such order: that order may be refused, and those who replay a block see only what it committed.

**What was tried against it.** At first the rule took every broker's presence from the parent block. So it missed a broker whose first heartbeat was in the very block that retired its voter, and whose stake
counts from then on. A broker that goes in a block now counts as having gone in it. `a_last_voter_that_arrives_in_the_block_that_retires_it_is_counted` fails without that.

These held, by reading. A broker with no stake has no seats to spare, so it cannot cause the look at every broker. A refused order leaves nothing behind that a later one is judged by.
No other broker bears on the retiring of a peer that is not a last voter.

## A refused order had the seats look at every peer

A broker that cannot be spared can have its order refused in every block. Each time the seats went through every enrolled peer. In one debug run, deciding such a block took 2 ms with 10,000 peers and about 45 ms with 100,000, where another refusal took about 1.
Now the look at a broker ends with its first voter that is present, and that block took 1.4 ms with 100,000. Nothing is decided otherwise, since the rule asks of such a broker only whether it is present.
The peers of a broker with no voter present are still all looked at. No test holds the time, since that could fail on a busy machine.

**What was tried against it.** `a_retirement_is_judged_as_if_every_peer_of_every_broker_had_been_looked_at` judges each peer of 5,000 seeded registries both ways, and no verdict differs.
None can: a voter that is present outranks every absence, and the rule orders only the absent. A broker with no account would differ, but each gets one with its card, and keeps it.

## A broker with just under a third of the stake was spared

**How it showed.** On the ledger. Of three brokers with stakes of 32, 33 and 32, the first retired its last voter, and the log obeyed. Some rounds of the next draws then had 133 seats that anyone could fill. Such a round can neither make a block nor be skipped.

**The cause.** The rule went by shares of the stake, and 65 of 97 is just over 134 seats' worth. But a seat that two brokers share on the line goes to either by lot, and each absent broker has two such seats.

**The fix.** The rule counts the most seats that any draw could give the absent: for each, its share rounded up, and one more.

**The test.** `a_last_voter_retires_only_if_no_draw_can_leave_a_round_short_of_a_quorum` fails without that.

**The cost.** Within two seats for each absent broker of the limit, `revoke` may need `--force` though the log would have gone on. So it always does once over 33 absent brokers are kept in the draw, however small they are.
