# A stranger could keep a peer from catching up

**How it showed.** A stranger told a peer that had just started, or whose log had stood still for two seconds, that it was far behind. The
peer then stayed at height 5 for good, or stopped its heartbeats and lost its seats. The stranger also got its own keys into the
address book, past the limits on strangers.

**Cause.** Whoever said "far" became the first guide, and for a founder the only one. Each "I have only reached the block before" earned it another
second, and meanwhile the peer asked no one else and said nothing to the log. The members that a guide named were learned as if proved.

**Fix** (`node/joiner.rs`). A lying member can do all that a stranger can, so most of the rules hold for any guide.

- Three members drawn by lot, and the contacts, are always guides too. Every other journey takes them all in an order drawn by lot.
- A guide may say "behind" once in its turn. A journey ends as soon as new headers come the ordinary way, and the next waits half a second.
- A stranger is heeded only after 10 s without a header, which leaves a way back for a peer whose whole pool has gone.
- Those whom a guide names are *introduced*: the links can dial the last 64 of them, and they stay strangers.
- By reading, old headers handed over one a second would have passed for a moving log. A peer whose tip is old now asks a member all the same. No test aims at that.

**Tests.** `sim`: `a_stranger_cannot_keep_a_peer_that_has_slept_from_catching_up` and `a_member_cannot_...`, which both left the peer at height 5 before.
`links`: `a_peer_that_is_only_introduced_can_be_dialled_and_stays_a_stranger`.

**What it costs.** A guide drawn by lot may be down, which costs a second. Nothing on a booking's path.

**Tried against it,** by reading. A guide that hands over one true header a journey, fills the list of guides with its own keys, or shows an old landmark, costs
a turn and no more: contacts and members stay on the list, and every other journey shuffles it. An introduction never replaces an address in the book.
What did work is in [the walk through the archive](unbridged-keys.md).
