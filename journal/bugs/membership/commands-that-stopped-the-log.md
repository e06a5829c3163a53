# Honest commands stopped the log

**Found by** separate tests of membership and of the operator's tools, on release 9647447a. No case needed a liar or `--force`.

| what the operator did | cause |
| --- | --- |
| With one of four firms absent, passed the `--remove` that `leave` had recommended, or raised the absent firm's stake. The next epoch had 67 or 80 empty seats | Seats ask of a resolution only that some voter is left |
| Stopped a standby laptop, or closed its lid, and then retired the office | The seats' guard counts any voter that the registry has as present. That lasts 16 blocks after `stop`, and 6,000 after a crash |
| Retired a new voter early in an epoch, and ran `stop` | `stop` looked only at pools that were drawn. The next is drawn half an epoch later, from a registry that was frozen before the retirement |
| Replaced a kiosk, which then held half of its firm's seats | `apply` made only voting cards, and a replacement takes the card's voting key |
| Gave salvages from laptops that had slept through a change of stake. The recovered log made no block | The draft seated them, and `accept` wanted the very table of brokers that their last header named |

**The fix.** Protocol version 2 is frozen, so the guard is in the commands. `proofs::registry::Forecast` applies a change to proved rows, and lines up the stake with the draw's own functions.
`operator::members::quorum` calls the voters on that line and counts the empty seats before and after. It refuses only if a quorum exists, the change adds empty seats, and a round could then have over 66.
Every command that changes seats or stake goes through it, and each has `--force`. No member shows the frozen registry, so `stop` assumes that each broker which has given up a voter in this epoch has all of its seats there.

`apply --kiosk` makes a card with no vote, and `enrol --replacing` refuses to give a vote to a peer that had none.

`accept` now does what the design said: it counts a recovery's signatures by the table that the peer's own last header names. A peer outside the pool may not hold that table, and a changed root key may leave too few signers.
For those, `--trust-federation` takes the operator's word, as an invitation does. A draft cannot know who will sign, so it names such peers, and leaves them out of the first draw where their firm has another voter.

**Tests.** `quorum` in the program's tests has one for each row. `only_a_change_that_loses_a_quorum_which_exists_is_refused` pins the arithmetic.

**The cost.** A change may fetch a proof for each broker and call up to 400 voters, and waits 8 s for one that is silent. A retirement that leaves its firm a live voter asks about that firm alone.
`stop` may refuse a retired standby laptop for half an epoch though it will not be drawn. A draft with a sleeper's salvage differs from that of 9647447a, so all drafters need one release.

**Wrong guesses.** The seats' own bound adds two seats for each absent broker. Applied to voters that are merely silent, it would refuse every change once 34 of 3,000 small brokers were away, so the bound is capped at six standard deviations.
To leave every sleeper out of a recovery's first draw would block a firm whose only survivor was restored from a backup.

**A test of the fix** found two holes. A replaced voter leaves no `vacated` mark, so `stop` let it go before the draw. Any change to one of its broker's voters in this epoch now counts.
And one dead voter beside a live one that took no calls seemed to leave no quorum to lose. Since the log has just moved, a change that then gives any silent broker more seats is refused.
The tests are `a_replaced_voter_stays_until_the_pool_that_may_have_it_is_drawn` and `a_live_voter_that_takes_no_calls_does_not_turn_the_check_off`.

**Protocol version 3.** Two commands that raced could each pass the check. Seats now fail a resolution that loses a quorum, even with `--force`, and count a voter that is leaving as gone when another retires. A revocation has no condition, so a stolen laptop can always go.
The tests are `a_resolution_fails_if_it_would_lose_the_quorum_that_another_change_has_left` and `a_retirement_relies_on_no_voter_that_is_leaving_and_a_revocation_on_none_at_all`.

**What is left.** A replacement whose new peer is not started stalls a small federation until it is. `enrol` only says so, since the documented order is to enrol first. Until a log switches to protocol version 3, two changes that race, or a command of 9647447a, can still stop it. Only a call can show that a present voter has died, so the command's check stays.
A library client whose header file is from before a change of brokers still refuses a recovery, since it holds no table.
