# A recovery abandoned the old archive

## How it showed

- A shard whose keepers were among the lost was gone, though the survivors had its snapshot and every block since, at five-eighths of the places.
- A booking from just before a recovery had no receipt, and its history was "0 in all (proved complete)". An appointment's history left out its old revisions likewise.
- A webhook was never told of an appointment that it had not taken yet, and then showed a later height and no error.

## The cause

`accept` set the old data aside, and nothing read it again. The gateway and the freight library hid that, by each moving its own starting height up to the recovery.

## The fix

Those special cases are gone. A block from before a recovery is fetched like any other, or the request fails.

- A peer opens its `retired-` folders when it starts, and answers `Question::Former` and questions about old snapshots from them.
- `Trail` proves an old header from genesis alone, with no old committee or registry. The new log extends the old, so a leaf's edge gives the root of a block at most half as far
  from the one that is wanted. Each answer is checked by itself, so a liar can only be silent. Clients and keepers share it.
- Genesis names every earlier federation, since transactions' ids depend on that, and each shard's `Beginning`: its last safe snapshot, and whether it began empty.
  A keeper whose shard has no new snapshot yet falls back on those.
- The file of last blocks has the headers of empty and lost blocks too. One that was only notarized is on no shelf, and a webhook would have waited at it for ever.
- A salvage lists the pieces that its disks really have. A draft names a shard as lost only if those, the keepers' rows and the last blocks do not add up to it.

The tests are `a_recovery_refills_a_shard_that_lost_its_keepers_from_the_archive_that_the_survivors_hold`, `a_booking_from_before_a_recovery_keeps_its_history_and_its_receipt`,
`an_old_booking_keeps_its_shard_its_history_and_its_receipt_through_two_recoveries`, `a_history_whose_old_blocks_are_gone_is_refused` and
`a_webhook_hears_of_an_appointment_that_was_booked_just_before_a_recovery` on real peers, and `genesis_alone_leads_to_every_old_block_and_no_liar_leads_elsewhere`.

## What it costs

Salvages are of version 3, and making one reads the peer's whole archive once. A recovery's genesis has up to 42 bytes more for each shard. The `retired-` folders must be kept, and do not
count towards `archive_megabytes`. An old header takes up to one round trip for each doubling of its distance from the recovery, each with eight peers.
A keeper that needs a lost block goes on asking eight peers a second for it, and likewise for up to seven more.

## Tried against it

- **A salvage that lists pieces which it lacks.** One member of the first pool could claim them all, and the draft then named no lost shard. A broker is now believed for only as many
  places as its stake gives it, so survivors with under a quarter of the stake must accept a loss that may not be one. The test is `a_survivor_that_claims_more_pieces_than_its_stake_gives_hides_no_lost_shard`.
  Within its due a liar is still believed, as a keeper is about its own shard. A proof would not help, since it could prove its pieces and then withhold them.
- **A salvage with very many stretches that overlap.** Adding them up took time with the square of their number. It is one sweep now: `a_hundred_thousand_stretches_that_overlap_do_not_hang_a_draft`.
- **The console** showed an error in place of an old appointment's history and receipt, since it asked who had signed the block. It now does without that:
  `test_an_appointment_from_before_a_recovery_shows_its_history_and_its_receipt`.
- By reading, these held: a false leaf or piece on a trail, ids across two recoveries, a snapshot from the second of three federations, a watch that meets a lost block, and a key that is not enrolled.

## What is left

The old blocks are now [filed in the new vaults](former-epochs.md). A draft counts only the first pool's pieces, so where that pool is a small part of the survivors,
it may name the loss of a shard that all the disks together could have rebuilt.

## Turned down

Rebuilding a lost shard in the draft. Salvages would have to carry the archive, since no peer knows beforehand which shard is lost, and it would do nothing for a keeper that is lost just afterwards.

Posting a webhook each appointment's last state. That skips the changes between.
