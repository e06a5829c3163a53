# Two releases draft different recoveries

**Found by** a second separate test of the operator's tools. **The drafts still differ.**

From a salvage of a peer that slept through a change of stake, 9647447a drafts a genesis that seats that peer, and this release one that does not. `accept` blamed "different files or flags".

To draft as 9647447a does would bring back a recovered log that waits for a peer which cannot accept it. The message now names releases too, and the guide says to draft with one.
The same holds for `found --import`, since only this release keeps a namespace's steward.
