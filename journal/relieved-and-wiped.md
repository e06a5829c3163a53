# A wiped peer said that it was mended, and lacked the pieces of a relieved post

**How it showed.** Seed 638 of `harborline-sim --lifetime` ended with an honest peer that lacked an epoch which the log said that it held. Its disk had been emptied, and it no longer said `mending`.

**The cause.** An archivist looked only at the posts that it was to fill. A post that has been relieved, unless for being weak, is not one of those. So it was never checked after a start, never refilled, and no reason to say `mending`.
But the log counts such a post's places as sound until its heirs have what it does, and may give them back to it. An operator who replaced disks one at a time while places were changing hands could so have emptied every holder.

**The fix** (`protocol/archive/view.rs`). A peer answers for all of its posts. One that is not filling owes just the bundles that the log says that it holds: those are checked at each start and refilled, and the peer is mending until they are there.
A post that was left with a peer's former keys is another disk's, as before.

**Test.** `sim`: `a_peer_is_mending_until_it_has_again_what_it_reported_for_a_post_that_has_been_relieved`. Without the refill it fails as the seed did, and without the check it fails on the peer's word.

**The cost.** A start reads the pages of relieved posts too, and a wiped peer fetches pieces that it may soon free. No message or format has changed, but a seed in which a peer with a relieved post restarts has a new story.

**Wrong first try.** A bundle was filled for all of a peer's posts together. So a full disk, with no room for a new post, never finished checking its old one, and said `mending` for good. Relieved posts now go first and alone, and the test has that case.

## What is left

By reading, what a relieved post has [gleaned](gleaning.md) of a damaged former epoch is still neither checked nor sought again. Gleaning keeps one count for all of a peer's posts, so a relieved post would be blamed for what an heir lacks,
and a sound peer could say `mending` for good. It needs a count for each post, which has not been built.
