# Two false audits made every honest peer delete a vault

**How it showed.** Eleven brokers of forty were most of every second panel. They failed all the honest places twice, inherited them, and claimed to hold them. None of the 29 honest peers then had a piece of the first epoch.

**The cause.** Nothing proves an audit, and yet it could take a place from its broker for good, and with it the pieces.

**The fix** is [the rules for places](places-pile-up.md). An accused post is relieved, but keeps its pieces, goes on filling, and still counts. Its spare does not count. It has its places back two audits later.

**The cost.** A false audit costs one copy. A holder that truly stores nothing is given its places back too, and so costs a copy in every few audits of its vault, where it used to cost one. That cost was understated: [the spare copies were deleted](repair-undone.md).

**Tests.** `proofs`: `false_audits_cost_no_honest_peer_its_pieces`. `sim`: `eleven_brokers_of_forty_cannot_have_the_honest_delete_the_archive_by_failing_their_audits`.

**Tried against it,** by reading: an accused voter's places go to its broker's kiosk, and the voter was then let go. [That is fixed](full-voter-and-its-kiosk.md), as it is for a voter that is full.
