# A run of lying leaders as an epoch begins

**How it showed.** In a new story, four load tests with 66 faulty seats missed their p99 of 5 s. Ten of thirteen rounds were skipped in the first ten seconds, and up to 29% of those bookings failed.

**What happened.** That seed draws liars to lead 13 of the first 17 rounds, which chance does about once in 3,000. The order is as well spread as it is meant to be: it steps 46 seats at a time, and those were 13 different brokers.
But liars lie anywhere on the line of stake, so no order can keep them apart. In those rounds no honest leader was skipped.

A leader that proposes and withholds its payload costs 0.75 s, which allows for a fetch. It costs 1.25 s once the timeout has doubled, after four skips.
Where liars tell every lie, seed 1 has no block for 8 s after the start, of which 3 s are under load: a peer that has just started waits that long for the last answers about its own votes.

**The defect.** Every third skip in a row halved the leaders' cap, though the pacemaker holds that three in a row are chance. So liars took the cap from 2 MiB to 256 KiB, which is less than the load, and the backlog outlasted them by several seconds.

**The fix.** The three that chance explains no longer count, so the sixth skip is the first to halve the cap. `skips_that_chance_explains_are_not_blamed_on_the_weight_of_payloads` shows it, and so does
`once_leaders_are_settled_literal_bookings_commit_within_five_seconds_though_66_seats_withhold_all`, whose p99 went from 7.9 s to 2.7 s.

**The cost.** If payloads really are too heavy for any block to come, three more rounds are skipped before all members know. A leader still halves its own cap at once.

**Not fixed.** These are how many of seeds 1 to 8 meet the limit. The tests of the last three rows keep their seed, load and limit, as expected failures.

| | before | after | the worst p99 now |
| --- | --- | --- | --- |
| after ten seconds, literal, withholding | 7 | 8 | 2.7 s |
| after ten seconds, with a proof of freshness, every lie | 6 | 6 | 5.6 s |
| the first ten seconds, literal, withholding | 6 | 6 | 9% failed |
| the first ten seconds, literal, every lie | 3 | 3 | 5.5% failed |

**Tried, and dropped.**

- Never doubling the timeout, to see what that could gain. Of six first spells, the five that missed the limit still did. And a slow network needs it.
- A booking that a failed leader held goes to a leader up to three rounds on, since the nearer payloads are sealed, and that one may fail too. We sealed two rounds ahead only where spreading takes over a round. The counts stayed at 6 and 3.
- Halving the cap at the fourth skip. The p99 was still 6.1 s.

To skip sooner when no shred comes, or to spare the cap when the payload was light, would only flatter our own liars: another would send one shred, or pad.

**What was tried against it.** Only by reading: a liar whose light block is notarized every fifth round keeps the count of skips below six. Each honest leader that is skipped still halves its own cap, so payloads still shrink.

**Since then.** A leader on trial has [one deadline](../../decisions/terms.md#a-failed-trial), and the first ten seconds with withholding liars meet the limit.
With leaders' and voters' lies alone, seeds 1 to 4 have a p99 of 0.8 to 2.0 s. With every lie they still miss it. Garbled answers about a peer's own votes put the first block off until 8 s after the start,
and lying keepers, proxies and batchers then each cost their own wait. We left those 8 s alone, since they guard against a double vote from an old disk.
