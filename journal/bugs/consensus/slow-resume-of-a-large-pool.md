# A large pool took minutes to resume

**How it showed.** 241 peers lose power, and one with 60 seats stays down. The log stood still for 77 s, against an aim of 15 s.

**The cause.** A restarted seat needs answers from two-thirds of the seats of those that it has asked. It asked 12 members, and 12 more every 4 s.
A large member comes early in that order, and it took 121 small ones to outweigh it. Only seats on duty asked, so the next round's began again.

**The fix**, in `seat/standing.rs`. While most of those asked are answering and their weight is still too little, the number doubles each second.
While few answer it grows as slowly as before, since that is what a network that is busy with handshakes looks like ([restart.md](../../decisions/restart.md)). It stops growing
at two-thirds. Members off duty ask too, once the log has stood still for 4 s. The wait for the last answers counts from the peer's start, so
no later round has it again.

**The test** is `a_large_pool_resumes_soon_after_a_power_cut_though_its_largest_member_stays_down`, in `sim`, with a limit of 15 s. Without the
doubling it takes 43 s, and without the members off duty 27 s. In 20 more runs of 301 and 401 peers, the 18 with up to 66 dead seats took 8 to 14.5 s. The other two drew more, and waited.

**Tried against it**, by reading: a liar that withholds its answer is a dead member, and one that answers at once can only speed up the doubling, which is capped at 200.
No way was found to make the 8 s begin again.

**The cost** is handshakes, when a restart takes over 4 s: twelve for each member off duty, and up to 200 for each member if much stake is dead.
That has not been measured on many machines.

## The wait was taken for a slow round

The first round after a start lasts as long as its seats wait, and the pacemaker took that for the time that voting takes. So the next timeouts were up to three
times too long. A member now takes no times from a round that began before it could vote. The two tests in `sim/tests/load.rs` whose names begin
`as_an_epoch_begins` pass with that, and the one with every lie did not before.

We came to this through `one_brokers_flood_neither_keeps_out_nor_long_delays_a_heavier_load`, which missed its p99 of 5 s, at 5,441 ms, once seats waited 25 ms longer
for the last answer. It passes again, but this fix is not shown to be why. Over seeds 1 to 8 that load misses on one seed before the change of rule (5,406 ms), on one after it,
and on one with this fix (5,254 ms). So the system is at that limit, and any change of timing can tip the test.
