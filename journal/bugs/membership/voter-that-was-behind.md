# The quorum guard counted a voter that was far behind

**Found by** a separate attempt to break the fixes of membership, on real peers.

**How it showed.** One office of four was cut off from the others, and was 100 blocks behind. The command line still reached it. `retire` of another office went ahead with no `--force`, and the log stopped. So did a resolution.

**Cause.** A voter's `may_vote` only says that it has shown, since it started, that it cannot vote twice. The guard compared no height.

**Fix** (`operator/src/members/fitness.rs`). An enrolled voter counts only once it has reached the height that the command had seen when the calls began. One that is short of that is asked again every 250 ms, for up to 8 s.
The guard already asked for a header that cannot exist, and the refusal of that names the peer's height, in release 9647447a too. So no message changes.

**Test.** `a_voter_of_either_release_counts_only_once_it_has_caught_up`, against stand-ins for voters. It was written with the fix. What failed first was the finder's script, which needs a firewall.

**Cost.** A command takes 8 s when a voter is behind. Bookings are untouched.

**Wrong guess.** That `Answer::Fitness` needed a height, and the guard a number of blocks to allow. The first would leave out old peers, and the second would count a voter that was cut off a moment ago.
