# Blocks that a recovery gave up stayed lost, and held up repeats and webhooks

Found by a separate test of the operator's tools, on real peers. Each case had five equal firms. One was down for a while, three others were then lost, and the last had only 40 pieces of each block from that time.

## Dropped peers came back, and the shards stayed lost

**How it showed.** The draft named all four shards as lost "unless a peer that has them comes back". The three dropped machines turned up whole, accepted the genesis and ran. No booking could be read 25 epochs later, and `status` showed 200 sound places.
They then said that they had handed on all that they held, and erased their keys, with 120 pieces of each block still on their disks.

**The cause.** The new archive files a blank for a block that was given up, so that its epoch can be whole. A whole epoch wanted nothing, so [holders](handover.md) handed nothing over. And no one asks a peer that is not enrolled.

**The fix.** An archivist wants every block that the genesis lists as lost, whole epoch or not, and never frees those pieces. A holder hands them over as it does any remnant, and before it erases its keys. Keepers and histories were already asking the archivists for such a block, and repeats now do too.
The log's rules and the genesis are unchanged.

| option | why not |
| --- | --- |
| List dropped peers as elders | That changes the genesis, so it helps no recovery that has been made, and it has peers dial a machine that may be a thief's |
| Count such an epoch as scarce | The registry decides that, so it needs a new protocol version, and the archive would never be sound |
| Tell the operator to enrol the peer again | That is still there, as `join --reinstate`, but it trusts an old key in order to get pieces that prove themselves |

**The cost.** Each archivist of such an epoch keeps up to the size of each lost block for good, and there are at most 128 of them. A retiring peer asks the archivists about that epoch too.

**What is left.** The handed pieces are not repaired or audited, though each archivist has enough to rebuild the block. An archivist of release 0.3.0 still says that it wants none. Rows that no blocks lead to, as with an import that has no snapshot, are not handed over: that takes `join --reinstate`.

**Test.** `dropped_peers_that_come_back_hand_over_the_lost_blocks_and_with_them_a_lost_shard`.

## A keyed repeat of a standing booking was `unknown` for good

**The cause.** A marker counts if the key that signed it is still its peer's. The registry dates each broker's last change of keys, but that date was not believed of a marker from before a recovery, so the marker's block was fetched.

**The fix.** The date is believed, since a recovery carries it over with the keys. A change of keys that the recovery lost is lost together with its date.

**What is left.** The block is still needed if the signer has been dropped or revoked, or the firm has replaced a peer's key since.

**Test.** `a_keyed_repeat_of_a_standing_booking_is_answered_though_its_block_is_lost`.

## A webhook stopped at a lost block

**How it showed.** A survivor's webhook was behind the lost blocks, and never posted again. Its error said to ask again at a later height.

**The cause.** A watch that keepers no longer reach back to rebuilds every block after its place.

**What was done.** A watch now names the lost block and the cure, and a stream ends there. A webhook goes on trying, and so gets past the block if its holders come back.

**Why it is still open.** To skip the block would drop its changes with no word, where a webhook promises each one. The rows that the block wrote to a broker's copies still stand, so a feed could take them from a proved listing. That needs a new kind of proof in a watch's answer, and was not tried.
`a_webhook_gets_past_the_blocks_that_a_recovery_has_lost` is an expected failure.

## The last blocks take a shard's older rows with them

**How it showed.** One survivor lost power 3 s before the rest. Both survivors had every older row on sound disks, and none of 12 older bookings could be read after the recovery. The draft had named those shards as lost.

**The cause.** A recovery keeps the newest certified state. A shard's entry there commits to runs that no survivor has, and a read must prove that no later run changed its key. So the older rows prove nothing.

**This is open, and no fix was built.** The shards come back if peers with those blocks do, as above. These were weighed:

| option | what stands in its way |
| --- | --- |
| Keep the log only up to its last whole block | A salvage has only its newest state, so the format must change. And `accept` refuses a genesis that drops a block which that peer has seen certified, which is what keeps a minority from undoing bookings |
| Set such a shard's entry back to its last whole run, in the genesis | It loses only the last writes, and seems the best. But the genesis carries the table over unchanged, and every verifier relies on that, so it needs a new protocol version |
| Export the older rows from a keeper's disk, and restore | No certified header that the survivors hold need match that disk's height, so the export would rest on one firm's word |

`a_lost_block_takes_no_older_row_of_its_shard_with_it` is an expected failure.
