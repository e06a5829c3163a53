# Liars that plan, and a bound on every booking

## The problem

All of 10,000 seeds passed on 28f5b08, where one percent of the stake could stop every booking. `tests/rogue.rs` shows it:

| attack | stake | on 28f5b08 | mended |
| --- | --- | --- | --- |
| three members park 6,000 empty batches with low ids at half of the seats | 1% | 0 of 136 bookings saved | 141 of 142, p99 217 ms |
| the same, until the others' heartbeats lapse | 3% | 150 seats in the ninth epoch | 6 seats throughout, and 310 of 312 saved |
| one member gives leaders only hearsay of batches that bare quorums hold | 1% | 30 blocks for 258, p99 11.3 s | 299 blocks for 256, p99 466 ms |

The seeds missed these for two reasons.

- **A liar only reacted.** It was a layer round an honest node, so it could spoil or withhold a message but sent no more than an honest
  peer does. No quota was ever reached, no id was chosen, and nothing that it learnt as a keeper was used as a seat.
- **The oracle asked for too little.** After the faults the log had to move, and one booking had to succeed within a minute. The third attack would have passed that.

The mending is small. A seat gives no sender more than a thirty-second of the claims that it has left to make to the leader, and a leader
names only batches whose witnesses it has.

## Schemes

A scheme is a task of its own, which signs with the liars' keys and sends from their machines for the whole run. The liars also share what their
peers overhear. There are nine, in `schemes/`: floods of transactions, of actions and of questions; ground ids; parked watches, reads and transactions;
censored heartbeats; and three that take two roles (a batcher leaks transactions so that another liar can pass for that broker and then forge,
seats and keepers starve honest keepers, and a keeper leaks what is being read).

They could have been more lies in `protocol::liar`, which would also run them on real processes. But a lie has no clock and no word from other liars,
and giving it both means a channel between processes. So for now schemes run only in the simulation.

Every fifth seed has some, apart from the hundredths, whose 300 peers already take the longest. The other seeds keep their plans, which matters because
nine of them are kept as tests. Without limits a flood costs no time and can only use up quotas, so it is light: 10 transactions a second.
[`--load`](simulated-load.md) runs the same floods at any rate against limited cores.

## Progress

Once the faults are over and all has healed, and if the brokers with any lying peer have at most a tenth of the stake, each honest broker starts
bookings of free slots: 16 if there are schemes, and otherwise 3. **Each must be confirmed within 10 s**, while the lies and schemes go on.
The bound was chosen before any run. This stage comes last, so all that comes before it in a seed is as it was.

Demanding it in every quiet spell between faults would check more. But how long a federation may take to recover is another promise, with a minute's bound,
and the two cannot be told apart there. A plan with links of up to 2 s passes every earlier check and fails this one.

171 seeds with schemes and at most 40 peers, from 55 on, passed. In the first 57 seeds of at most 20 peers, a ground id won 80 races and a plain one 93.
No scheme has yet found a fault. None of them sends the seats' own messages, which is where the three attacks above were.
