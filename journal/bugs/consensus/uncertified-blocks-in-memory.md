# Blocks that were never certified filled the seats' memory

## How it showed

While one peer of four was down, a liar withheld its votes to certify, and filled its own payloads with 8 MB of rows that compress to almost
nothing. After two minutes an honest peer held 1,014 MiB.

## The cause

A seat kept every block that it had decided, with its rows, until a block at that height was certified.

## The fix

Only the last eight keep their rows. If an older one is certified after all, its keepers are not fed, and rebuild it from its pieces.

Deltas and states were still kept, so memory still grew while a liar and an absent peer kept every round from being certified. With payloads
of 20,000 keys it grew by 35 MiB in twenty minutes, and a payload can have several times as many. It is all freed when a block is certified.

These ways to end that would not do:

- *Forget the blocks of skipped rounds.* A skipped round may have been notarized too, with the certificate kept back. Once that is shown, honest leaders
  must extend the block, and if its voters have forgotten it, the log stops for good.
- *Vote for nothing but empty blocks while holding too much.* A liar can fill one seat and not the leaders. That seat then refuses their blocks, and the log stops.

- *Leave those deltas on disk.* The journal is read whole at a start, and is rewritten from memory, so that needs a new store.

The second works once it rests on what a leader can know and prove. **A payload may have transactions only if one of the 32 rounds before its own is certified.** A leader that knows of none seals an empty one, and one that does shows the certificate.
A seat does not even decide a block that breaks the rule. It only withholds votes, so agreement is as safe as it was.

The cost is that after 32 rounds without a certificate, the first blocks to be certified are empty, and bookings wait two or three rounds more. A proposal has room for a ninth certificate.

## What is left

A seat still keeps each round's votes, certificates and empty block until one is certified, which is a known issue: 3 MiB in two hours if the liar only skips, and 11 MiB in twenty minutes
if it notarizes too, since rounds are then quick. A bound needs seats either to forget rounds or to stop making them. None of these was built, since each fails by reading:

- *Forget old certificates.* The peer that comes back may vote only once it has a certificate for every round since the parent's, and the log needs its vote. One certificate for a span of rounds would do, but that is a new rule of agreement.
- *Keep only the steps of old empty blocks, and not their states.* Memory would grow more slowly, and still without end.
- *Make each round longer than the last.* Memory would grow ever more slowly, but the log would resume as late as the last round is long, for each liar that leads.
- *The same, but start afresh when a member is heard from again.* A liar with two peers can have one leave and come back. If each member may do so only once, an honest peer that has restarted twice brings back the long wait.
- *Let the [longer waits for late votes](notarized-too-late.md) apply in every stall.* Rounds would grow only with the logarithm of an outage, but every long outage could then last half as long again, and a liar that notarizes would keep rounds quick.

## What was tried against it

A booking was put early in a chain of 140 blocks that were only notarized, so that no seat had its rows when it was certified. It could be read, and a rival was refused:
`a_booking_early_in_a_long_chain_that_is_only_notarized_can_be_read_once_that_is_saved`.

By reading, the rule cannot stop the log. A leader's last certified round only rises, an empty block needs no certificate, and a heartbeat never counted before a block was certified.
A leader may leave out a certificate that is under five rounds old, so a seat that missed the only one in 32 rounds can vote to skip three rounds that it need not.

## Tests

`sim`: `a_liar_cannot_fill_the_seats_memory_with_blocks_that_are_never_certified`, `a_liar_cannot_fill_the_seats_memory_with_the_deltas_of_skipped_rounds` and
`a_liar_cannot_fill_the_seats_memory_with_the_deltas_of_notarized_rounds`.
