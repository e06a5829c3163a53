# A recalled vote looked like a vote without pieces

**The problem.** Version 2's genesis changes every draw. With the new draws, `peers_that_signed_the_last_block_and_lost_their_data_get_its_state_from_one_that_did_not_sign`
failed with "peer 0 sent Notarize(height 10) before its pieces were synced". A peer that voted without its pieces could lose a confirmed write.

**The cause,** from a trace of every vote:

| ms | event |
| --- | --- |
| 6,801 | Peer 0 votes for block 10, with its pieces synced. The log has no quorum, so peer 0 keeps resending the vote, and peer 3 collects it |
| about 26,800 | The script empties peer 0's disk, and starts peer 0 with `--trust-disk` |
| 29,291 | Peer 3 answers `Recall` with peer 0's own signed vote |
| 29,308 | Peer 0 journals the vote and sends it again |

Version 1 does the same, but its run of this script does not trip the check. The repeat is the same signature, so it does nothing that a late copy of the first send could not.
A peer that has lost its disk counts as a faulty seat until it has mended its shelf, and mending covers every block up to one made after the restart.
The oracle already allowed recalled votes, but only from a peer marked with `damage`. Scripts use `swap_disk`, which holds a peer to all its earlier votes.

**The options.**

- Marking the peers with `damage` would excuse every vote without pieces, new ones too.
- Not resending a recalled vote takes back no signature, so it adds no safety. The peer would stay bound to a vote that some collectors never get.
- Chosen: the oracle excuses the pieces only if the peer sent the very same vote before, when it was checked, and a swap of its disk then took that vote from its journal.

**Checks.** The script is unchanged. It passes, and with seeds 2 to 40 too. With a host that drops peer 0's writes of pieces, the oracle still fails the run: at height 1 if they are dropped from the start,
and at a new vote for height 10 if they are dropped only after the swap.

## Votes that a script signs

After the mempool was rewritten, the test of a liar that votes only to skip raised the alarm "passes over a round that was not skipped". Its script signs the liar's skip votes in the network's tap, where the oracle never saw them.
With the new timing, those votes completed a true skip certificate for the first time. The oracle now counts a liar's substituted votes, and the test again ends in its expected failure. A separate reading found the oracle as strict as before.
