# Pauses kept an epoch out of the archive

**Who found it.** A separate test of the core.

**How it showed.** Each of four voters was paused in turn for 140 blocks within one epoch. That epoch was never archived, while health was 200 and no peer said `mending`. Once the offices had been replaced, `history` of a confirmed key got 503.

**The cause.** A peer that is over 128 blocks behind skips ahead, which leaves a gap in its block store. The mender ran only once after a start, so the gap stayed. An epoch's manifest is made from one peer's headers, and no peer had them all.

**The fix.** The chain reports each gap that opens (`Chain::take_gaps`), and the mender goes back for it. A peer that has skipped blocks now does what a restarted one does: it fetches the headers and rosters, rebuilds its seats' pieces, and says `mending` until it has them.

**Test.** `an_epoch_in_which_every_voter_skipped_blocks_is_archived`.

**The cost.** After a long pause a peer checks every header that it skipped and that is not old enough to be pruned, and rebuilds its pieces at the pace of missed blocks.

**Not chosen.** An archivist could put a manifest together from several peers' headers. That would leave the skipped blocks with fewer pieces than a restart does, and it needs a second way to fetch and check headers.
