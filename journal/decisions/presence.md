# Presence

## The problem

A broker's stake must move off laptops that are shut. The danger is the opposite mistake: if honest peers look absent, the
liars who stay get their seats.

## The choices

**Blocks, never the clock.** A heartbeat lapses a number of certified epochs after the one that it names, and never within
60 blocks. A stall or a restart of everything certifies nothing, so it ages no one. The floor is for tests, where six
epochs may be twelve blocks and a heartbeat takes about three to land. The simulation runs 200 blocks of two-block epochs
through blackouts, crashes and partitions, and checks that no heartbeat is late.

**The entry is the receipt.** A peer says whatever its own row does not show yet, every four blocks, until it does. It renews
at a point that its key picks in the middle third of a heartbeat's life. With the default settings, 20,000 peers send
about six a block, by arithmetic.

**Through the feeder.** A peer has a link to the seat that feeds it. That seat could gather the heartbeat itself, but each
gatherer costs 200 messages a block, so it passes it to a usual gatherer. Every other try goes direct, in case it lies.

**Leaving takes 16 blocks.** When a whole federation is stopped, one block can hold nearly everyone's goodbye. Had that
counted at once, and had the epoch closed just then, the next pool would have been drawn from four brokers. Now they are back
before it counts. We could have had `dev` stop its peers by another signal, but a script or a power manager would not know
to. A peer waits at most 2 s for its goodbye to be saved.

## A test that called a dead peer live

That simulation failed on 4024b4d. A peer's heartbeat was good until block 235, and a crash kept it dead from block 200 to 234 while the others went on. It lapsed, as it
should. So the test was wrong, and had passed by luck: its crashes last up to 12 s, which is a heartbeat's whole life.

It was replaced in a separate review. A late heartbeat is now excused only if the plan kept that very peer down or cut off while 20 of its last 40 blocks were saved,
so a stall or a blackout still excuses nothing. The plan and the seed are the same, and seven more seeds were added. Of 165 seeds, two had a heartbeat that was excused, and none had another that was late.

| planted bug | of its eight seeds, fail now |
| --- | --- |
| a peer renews with 1 to 10 blocks left | 6 |
| a peer sends no heartbeat in its first 8 s | 8 |
| a heartbeat that was lost is sent again after 40 blocks, and not 4 | 3, and in one more it is excused |

The rule of a quarter was not enough to keep a few brokers from becoming a quorum: see [the floor](rogue-brokers.md#three-brokers-become-a-quorum).

## Known limits

- Leaving does not free the seats that a peer has in this pool and the next. If a third of the pool leaves within two
  epochs, the log waits for them, as it does for any dead committee.
- A federation of thousands always has a heartbeat to certify, so it never drops to the idle pace of a block a second.
- The simulation counts lying seats from the stakes, so its random plans make heartbeats outlast the run. Lapses are tested
  on the ledger and on real processes.
