# What a liar sent was bounded by count, and took gigabytes

[Decoding a message](decoded-size.md) is bounded, and so is its wait in an inbox. What a role then kept of it was not.

| what was kept | how it showed | now |
| --- | --- | --- |
| 128 deltas of any size, until the log reached their height, which a liar names | One member's took 1,334 MB of another's memory in the test. Each could have been as large as a message | They share 128 MB, by what they take once decoded. Whoever has most gives way, and the member that was asked has half |
| A transaction's holder proofs, decoded. An absent row is one byte, and then 72 | A batch of 34 KB took 459 MB, in every seat and in whoever reads that block. A batcher's queues charged strangers only the bytes | Proofs stay as bytes, and are decoded one at a time when they are checked |
| A batch's actions, all decoded before any was weighed | By arithmetic, 300 MB for a payload that was then refused | Decoding stops once they outweigh a block |
| 16 unopened feeds, and 32 at a keeper, of any size | Feeds of 16 MB were all kept | Feeds are opened at 32 MB, and past 64 MB a keeper drops the largest |
| Eight short messages of each member's for the next epoch, decoded | One member's parts, full of resolutions, took 8 MB. A pool has up to 1,000 members | They stay as bytes, 256 KB at most, until their epoch begins |

**Tests.** `a_liars_deltas_do_not_fill_a_members_memory_nor_crowd_out_a_true_one`, `a_small_batch_of_proofs_of_nothing_does_not_take_hundreds_of_megabytes`,
`a_batch_is_given_up_once_its_actions_outweigh_a_block`, `a_liars_early_parts_for_the_next_epoch_take_no_more_memory_than_their_bytes`, `a_liars_feeds_do_not_fill_the_memory_of_a_peer_that_leaves_them_unopened` and
`a_liars_early_feeds_do_not_fill_a_keepers_memory_nor_crowd_out_a_true_one`. Each failed before. None runs real peers.

**The cost.** A holder proof is decoded again whenever it is judged, which took 4 ms for a liar's transaction of 313 KB. A member that is behind holds fewer than 128 deltas if they take over a megabyte each, and asks for the rest.
An early message is encoded and decoded once more, which was not timed.
No encoding and no verdict changes: a batch that no longer decodes was too heavy for any seat to vote for.

**Turned down.** To refuse a proof that has more rows than keys would change which payloads are valid.

**Tried against it.** By reading, the rest of what a seat keeps of others' messages is bounded in bytes, or is one message at a time. A resolution still takes up to five times its weight.
`holder_proofs_that_stay_as_bytes_are_decoded_exactly_as_an_offers_are` compares the two decoders on each changed byte. With each delta counted as 12 MB and each feed as 20 MB,
93 simulation seeds passed, and so did the return to 140 notarized blocks. The returns to 600 missed their time limits, even at 2 MB a delta and eight to an answer.
A chain that long has only light blocks, since `a_liar_cannot_fill_the_seats_memory_with_the_deltas_of_notarized_rounds` holds.
