# A wiped peer said that it was mended, and lacked the pieces of a relieved post

**How it showed.** Seed 638 of `harborline-sim --lifetime` ended with an honest peer that lacked an epoch which the log said that it held. Its disk had been emptied, and it no longer said `mending`.

**The cause.** An archivist looked only at the posts that it was to fill. A post that has been relieved, unless for being weak, is not one of those. So it was never checked after a start, never refilled, and no reason to say `mending`.
But the log counts such a post's places as sound until its heirs have what it does, and may give them back to it. An operator who replaced disks one at a time while places were changing hands could so have emptied every holder.

**The fix** (`protocol/archive/view.rs`). A peer answers for all of its posts. One that is not filling owes just the bundles that the log says that it holds: those are checked at each start and refilled, and the peer is mending until they are there.
A post that was left with a peer's former keys is another disk's, as before.

**Test.** `sim`: `a_peer_is_mending_until_it_has_again_what_it_reported_for_a_post_that_has_been_relieved`. Without the refill it fails as the seed did, and without the check it fails on the peer's word.

**The cost.** A start reads the pages of relieved posts too, and a wiped peer fetches pieces that it may soon free. No message or format has changed, but a seed in which a peer with a relieved post restarts has a new story.

**Wrong first try.** A bundle was filled for all of a peer's posts together. So a full disk, with no room for a new post, never finished checking its old one, and said `mending` for good. The posts that have reported a bundle now go first and alone, and the test has that case.

## What was tried against it

Three things broke. Each test here fails without its fix.

| what broke | the fix | test |
| --- | --- | --- |
| What a relieved post had [gleaned](../recovery/gleaning.md) was neither checked nor sought again, so a wiped peer said that it was mended | Each post that has reported gleanings is looked at alone, among the claimed bundles, and gleans while it lacks more than it said | `harborline`: `a_peer_is_mending_until_it_has_again_what_it_had_gleaned_for_a_post_that_has_been_relieved` |
| A full disk that had lost nothing said `mending` for good if it had two posts to fill, and no room for the second. Only relieved posts were checked apart | Any post that has reported the bundle goes first and alone | `sim`: `a_full_disk_that_has_lost_nothing_is_mended_though_it_has_no_room_for_a_second_post` |
| So it did if it had reported more unsafe epochs than it fills at once, since the oldest were tried for the second post again and again | In each queue, what has been reported comes first | the same |

**The cost.** A wiped peer with two posts fetches a bundle twice if only one of them has reported it. What has been gleaned is read once more at each start.

**Wrong first try.** A doubted post only gleaned. But a post may be relieved after its report of gleaning, and before it has said that it has the other epochs whole. A full disk then sought those block by block for good. It now looks for them whole too.

These held, by reading. A relieved post owes nothing that a sweep frees, so nothing is fetched and freed in a loop. `status --wait` does not ask about mending, and whether a revoked peer is needed is the log's word alone.
A post that was left with former keys can never return.

## A relieved post could not show that it had more than it said

**How it showed.** A relieved post lacked over eight stretches of old blocks, and had a block more than it had reported. After a restart its peer was `mending` until the post was let go.

**The cause.** The log has only a report's first eight stretches, and a digest of all. So a longer list can be seen to equal it, but not to be within it. A post that is filling reports again, and a relieved one could not.

**The fix.** A relieved post that has reported gleanings may amend that report, on the same terms as any other: it must lack less. It does so only while it is in doubt. Its heirs then wait for the further block too.
A post that was left with former keys may not.

**Test.** `protocol`: `a_relieved_post_that_lacks_over_eight_stretches_is_mended_though_it_has_a_block_more_than_it_said`. It fails if the post does not report.

**The cost.** The log decides otherwise, which is part of genesis 8. A liar can overstate what it has gleaned after it is relieved, as it could before.

## What is left

A revoked peer can report nothing. So if it lacks over eight stretches, and has a block more than it said, it is still `mending` until its post is let go.
`a_revoked_peer_that_lacks_over_eight_stretches_is_mended_though_it_has_a_block_more_than_it_said` was expected to fail. That test passes now.

One fix was tried. The peer added each height in turn to what it lacks, and compared the digest with the log's. That is never wrong, and it passes the test. But with two blocks more the peer was still in doubt,
and the search grows with the number of heights to the power of the blocks gained. So it would have cured the test and not the fault, and was not kept.
The other cures were not built. To keep the reported list on disk needs a new kind of page, and does nothing for a wiped peer. To let a revoked key amend its report would let a thief write to the log.

A wiped peer takes bundles that it never reported while it refills those that it did. If it was out of room, some of those no longer fit. It then says `mending`, truly, until it has a larger `archive_megabytes`, as its warnings say.
`a_wiped_peer_that_is_out_of_room_spends_it_first_on_what_it_has_reported` showed that, [until a third rule narrowed it](../archive/wiped-and-out-of-room.md). It has 1% more room than it had used. With 10% more it is mended.

It cannot set that room aside, since the log does not say how large a bundle is. Two rules were tried, in one vault. Each passes that test, and neither was kept.

- All else waits for what has been reported. But then new epochs wait for the whole refill on every wiped peer, full or not, and for good if one reported bundle is lost.
- Only the backlog waits. That leaves new epochs and other vaults free to take the room, so it only makes the fault rarer, and one lost bundle would hold up the rest of the backlog.
