# Stale heartbeats kept dead peers in the draw

## How it showed

A broker with no stake enrolled 256 keys, and had each send a heartbeat for epoch 0 over and over. No other peer ever lapsed again.
As machines were replaced, the dead passed 66 seats, and the log stopped for good while `status` called all of the stake present.

## The cause

Only 256 peers lapse in a block. Those that were leaving went first, and then those with the oldest heartbeats. A heartbeat was
taken even if it had lapsed already, so the rogue's keys were at the head of that queue in every block.

## The fix

A word that would lapse in its own block is refused, and peers lapse in the order of the height at which they fell due, whatever they
said. So nothing can join the queue ahead of a peer that is overdue. It waits for at most one block for each 256 peers that were due before it.

Refusing stale heartbeats is not enough alone: two brokers whose peers keep leaving and returning fill the 256 too.

The tests are `stale_heartbeats_of_a_broker_with_no_stake_do_not_keep_dead_peers_in_the_draw` and
`peers_that_keep_leaving_do_not_hold_up_a_dead_peers_lapse`.

## What it costs

Nothing that was measured. An honest heartbeat that takes over 60 blocks to arrive is now refused, and is sent again as any other is.

## What was tried against it

By reading, neither of these gets ahead of an overdue peer: a heartbeat for the oldest epoch that is still good, and leaving and returning by turns. Each falls due no sooner than its own block.
