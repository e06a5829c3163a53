# A block could not be rebuilt, though honest peers had enough of its pieces

Both of these were found by reading, and shown with one fetcher against disks that answer as a peer's does. Neither has been seen in a whole federation.

## A seat's one piece in the archive hid its fifty on the shelf

**How it showed.** Three honest peers had 50 seats each in an epoch, and one place each in its vault, as founders may once their brokers have grown. A lying courier sent them their parcels, and sent no one else any.
Then no other archivist could rebuild the epoch's blocks, so it could never be safe, and nor could a reader that asked by stripes.

**The cause.** A peer answered from its shelf only if its volumes had nothing of the stripe. Until an epoch is safe, only its seats' pieces are sure to be enough.

**The fix.** It answers from both, unless its volumes alone have 50 pieces.

**The cost.** Until a seat has pruned an epoch, its answers about that epoch have its seats' pieces too, also in an audit. That is about twice the bytes if it has as many seats as places, and one more stripe's worth at most. No encoding changes.

**Test.** `protocol`: `an_epochs_seats_give_their_pieces_though_they_have_a_few_in_the_archive_too`, which fails without the fix.

## A search asked the same peers for good

**How it showed.** A peer was cut off while it sought a stripe, and the vault's holders were replaced meanwhile. It never asked their heirs. A keeper or a wiped peer reads only four stripes at once, so later blocks would wait too, until a restart.

**The cause.** A search took its list of peers and their addresses when it began. A chore that is stuck begins anew, but a reader's search lasts until it has the pieces.

**The fix.** Whenever it has gone round its list for nothing, it takes the list from the vault as it is then. Newcomers are asked first, and the pieces so far are kept.

**The cost.** The list is worked out again about once a second for each stripe that cannot be had.

**Test.** `protocol`: `a_stripe_is_sought_from_those_who_hold_it_now`, which fails without the fix.

## What was tried against both

Nothing broke, by reading. A share has 50 pieces at most and a stripe is a megabyte or one block, so an answer is no larger than that of a peer with two posts. The shelf adds 64 shares to a list that takes 16,384.
A reader checks each share by itself, and takes a piece twice without complaint. An audit looks for the post's own share among the rest. A new list of holders has each key once, and comes only from the vault's record.

## A wrong guess

A liar that sends false contents again and again seemed able to keep the true ones from being checked. But a peer drops every answer that it is not owed, before its archivist sees any.
