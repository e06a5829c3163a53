# Callers at a relay took its peer's files and memory

**How it showed.** Sockets that asked for the WebSocket and then said nothing stopped the peer, which blamed its disk. Forty callers that read slowly took 1.2 GB.

**The causes.** The library waits for a caller's proof in a task of its own, with no time limit, and queues 512 packets of 64 KB for each caller.
And the bounds on callers were fixed numbers, whose sum was well over a usual limit on files, so plain links from strangers could stop a peer too.

**The fix.**

- The relay takes the WebSocket and the proof itself, within the handshake's place and its ten seconds, and hands the library only callers that have finished.
- Each packet is charged to its receiver until it is written: 2 MB for one, and 64 MB each for all strangers and all known peers. The rest is dropped.
- Strangers' links get at most a quarter of the limit on files, and handshakes and strangers at a relay an eighth each. No TCP socket keeps one of the last 128.
- A peer that is out of files says so.

**Tests.** `callers_who_never_finish_at_a_relay_do_not_take_its_peers_files`, `strangers_who_read_slowly_at_a_relay_stay_within_their_budget`, `strangers_links_do_not_take_a_peers_files`,
`calls_to_more_peers_than_there_are_files_leave_some_for_the_store`, `a_peer_that_is_out_of_files_does_not_blame_its_disk`.

**The cost.** One more copy of each relayed packet. A peer takes its full 4,096 strangers only if it may open 16,384 files, and as many at its relay only with 32,768.

**Tried against it.** Thirty-two slow readers held a whole budget, and left each other receiver 16 KB. Now each may hold only as much as is still free
(`slow_readers_leave_another_receiver_as_much_room_as_each_of_them_has`).

**What is left** is a known issue. That share is under half of a link's window with a thousand slow readers, and falls to 16 KB with thousands, so relayed links are then slow
(`a_thousand_slow_readers_leave_another_receiver_half_of_a_links_window`). Strangers do that only to strangers, and one broker's keys can do it to all known peers. Shares by broker would cure the second, but only a member knows whose each key is.
No fix has been tried. Each caller also has about 128 KB of buffers.

What was left has since been [dealt with](../../decisions/sharing-links.md).
