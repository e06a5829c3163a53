# Histories named the wrong peer, or lost the token

Found by separate tests of the operator's tools, of damaged files and of the clients. The guide for a theft sends the operator to these histories.

| how it showed | the cause | the fix |
| --- | --- | --- |
| After `enrol --replacing`, the thief's changes were by the new laptop | A row has its peer's number, which a new key keeps, and the name came from today's registry | A row from before the broker's last change of keys is checked against its block, which has the signer's key |
| After a recovery, no earlier change had a token | Each federation has its own table of names, and only the newest was read | The table is that of the federation which made the block |
| After one flipped bit in `authors.db`, no later name outlived a restart, and `doctor` was `ok` | The same damaged file was tried for ever | The file is renamed, a new one is begun, and `doctor` says so. An error of the disk's is still tried again |
| No addition to a counter had a token | Additions commit in a task of their own, outside the caller's scope | Each caller notes the receipt that it is handed. A shared transaction keeps all of its names |

**A wrong guess.** That the date of the last change of keys would do by itself. The registry keeps one date for a whole broker, so one replaced laptop would have taken the names off every other peer's past. And protocol version 3 keeps none.

**The cost.** A history reads the broker's account once for each peer that is no founder. It fetches the block of each change that such a peer made before that date or before protocol version 4. It waits 5 s for one at most, and then shows numbers. A booking's path is unchanged.

**What is left.** The names in a damaged file are not recovered. A founder whose key is replaced and later reinstated is named for all that its number did.

**Tests.** `authors`, on real peers.
