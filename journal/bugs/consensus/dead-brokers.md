# Dead brokers keep their seats

**How it showed.** With a fifth of the peers destroyed three times and no resolution, the dead stay in the draw, since that must span two-thirds of the stake. Further losses end in a stop.

**Why no rule can let them leave.** All that the log knows of a broker is its heartbeats. Take a log in which brokers with most of the stake fall silent, a few at a time. Either they have died, or those
who remain have kept their heartbeats out, with the help of the network. The blocks are the same, for however long a rule waits. So a rule that gives the survivors a quorum in the first case gives it to the
censors in the second, who can then certify two logs. [Three brokers of 300 did so](../../decisions/rogue-brokers.md#three-brokers-become-a-quorum) before there was a floor. A floor that sinks slowly only makes them wait.
Only people can know that a broker is gone, and a resolution is how they say so.

**What was done.** The floor stays. `status` said what to do once only 80% of the stake is present, while a resolution can still pass with its two-thirds, but nothing that a monitor polls did.
`/v1/health` now has the same `presence_warning`. It stays healthy meanwhile, since bookings go on.

**Tests.** `harborline`: `a_peer_that_slept_until_it_was_absent_and_then_moved_is_needed_for_a_quorum_and_gives_it` checks both warnings.
`sim`: `a_fifth_of_the_peers_are_destroyed_three_times_and_lose_their_seats_with_no_resolution` is expected to fail.
