# A liar's salvage kept a draft silent

## How it showed

Two of four brokers are gone. They certified three blocks with a third, which lies, while the fourth slept. The liar's salvage stops where the
sleeper's does, the two have 100 seats, and the draft named no loss. A liar's claim to have a shard, with no row behind it, did the same for that shard.

## The cause

A draft counted a rival's seats, rows and pieces as it counted its own.

## The fix

No salvage can prove that its peer knows nothing more, nor that it will serve what it has. The liar's is just what an honest sleeper's would be.
So a draft says what it cannot tell, and refuses without `--accept-loss unproved`.

- **Blocks.** In each last round, take away the other peers that have the most seats between them without passing 66. Under 67 must not be left.
  That never happens with 133 seats, with three of five equal peers, or if the drafter's own peer has 67.
- **Shards.** The count is made again with only the drafter's own disk and the last blocks, which are proved. What is missing only then is unproved.

It is a kind of its own, so that accepting it accepts no loss that is certain. `dev recover` reads the disks itself, and trusts all but the peers that were started to lie.

The tests are `a_liars_salvage_does_not_make_a_draft_silent_about_blocks_that_it_hides`, `a_liars_claim_to_hold_a_shard_does_not_make_a_draft_silent_about_its_loss`,
`blocks_may_be_hidden_just_when_other_peers_with_66_seats_could_leave_under_67` and, on real peers, `a_draft_refuses_to_rest_on_a_rivals_word_until_that_is_accepted`.
`every_block_that_is_lost_or_may_be_is_named` expected silence from two of four, which is the liar's case. It now expects it from three.

## What it costs

A log stops only when 67 seats are gone, so most real recoveries need the flag, and so does the runbook's. Whoever gives it can still lose blocks to a liar, as the promise's condition says.

## Turned down

Believing a shard that several keepers claim. Twenty keepers among thousands of brokers have far under a third of the stake, and so do the holders of 50 pieces.

## What was tried against it

By reading, and in vain: one salvage given twice, a liar's seats spread over many peers, certificates that do not verify, and a liar that claims rows past the last block. A key counts once, the sum is over every set of
peers with up to 66 seats, and 67 honest seats share one with any quorum.
