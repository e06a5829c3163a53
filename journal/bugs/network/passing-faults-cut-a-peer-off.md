# A passing fault cut a peer off, or ended it

**Found by** separate tests of lines, names and disks, on real peers in network namespaces.

| what a user saw | cause | fix |
| --- | --- | --- |
| With its first name server dead, a laptop never made a link | A look-up and its connection had 3 s together, the system asks its second server after 5 s, and the late answer was thrown away | `links/names.rs` gives a look-up its own time, keeps a late answer, and falls back on a name's last addresses |
| An office whose router does not loop calls back could not book once the other relay had died. One behind NAT could not read its own copy in a stall | A gateway, and a command, reached the peer of their own process only by its public address | The peer on this machine, and its relay, are dialled where they listen, and only then at the address |
| After 15 s in which no thread could be started, a peer never dialled again, and a webhook never posted | `spawn_blocking` panics if it has no thread and can make none, which ended those tasks | Each of a peer's runtimes always has one such thread, so the work waits. A post looks its receiver up on that thread, where the HTTP library would start another |
| Each post waited 10 s for its receiver's silent first address | The HTTP library calls addresses in turn | Posts connect by the links' `race` |
| A read error during a restart made a peer panic | `Chain::start` read the tip's pool again, after `Stored::tip` had chosen that tip because its pool could be read | The pool is handed on with the tip |

**Cost.** Three more threads in an idle peer, which each wake every 20 s. Up to 4,096 names are remembered. While a name server is down, each new call waits half a second for it. A booking's path is not touched.

**Wrong guesses.** Reading a receiver's answer, so that its connection is used again, would have hidden the silent address in a busy feed. But the first post after each pause would still wait, and a receiver that never ends its answer would then hold every post for 15 s.
Ending the process at any panic would have made a panic that one request can cause into the loss of a voter.

**What is left.** A peer's own relay is dialled on its machine only if it listens on the port that its address names, since the library takes the port from there.

**Tests.** `a_late_answer_is_kept_and_the_last_one_outlasts_its_name_server`, `a_first_answer_is_awaited_until_the_second_name_server_has_had_its_turn`, `a_peer_on_this_machine_is_reached_though_its_address_leads_nowhere`,
`test_a_webhook_posts_while_no_thread_can_be_started`, `a_post_does_not_wait_out_its_receivers_silent_address` and `a_chain_knows_its_tips_pool_whichever_read_fails_as_it_starts`.
