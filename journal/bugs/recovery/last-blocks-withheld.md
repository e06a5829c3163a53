# `accept` took a file of last blocks that lacked them

## How it showed

Every firm accepted a recovery with one rival's file of last blocks, as the runbook then said. The file was an empty list, and `accept`
said "Accepted". A booking that had been confirmed just before the crash was in no keeper's rows yet, so its whole shard was unreadable for good.

## The cause

`accept` checked that each block in the file was right, but not that all were there, nor that each had 50 pieces. It could not have:
genesis did not say which blocks the draft had been able to rebuild.

## The fix

Genesis marks each of the last blocks as empty, whole or lost, so the brokers sign that too. `LastBlocks` can now only be made by
checking a file against genesis: each whole block must rebuild from it, and nothing else in it is kept. The runbook has each firm use its own file.

The tests are `a_rivals_file_of_last_blocks_that_lacks_them_is_refused` on real peers, and
`the_last_blocks_are_taken_only_if_every_one_that_was_handed_on_can_be_rebuilt`.

## What it costs

Up to 4 KB more in a recovery's genesis, and `accept` decodes up to 128 blocks.

## Turned down

Letting `accept` add blocks to a peer that has accepted already. No peer can now accept without them.

## What was tried against it

By reading, none of these is taken: the pieces of another block under the right header, another header of the same height, and a short share that comes before a whole one.
`the_last_blocks_are_taken_only_if_every_one_that_was_handed_on_can_be_rebuilt` fails if a block is matched by its header alone.
