# One member could hide a broker's peers

**How it showed.** `peers` left out a stolen laptop, and `revoke` said that there was no such peer. That laptop could itself be the member that was asked.

**The cause.** There were two. Peers are rows found by number, so an excerpt that hid some still had the right root. And a new client took a registry of any age.

**The fix.** A broker's account counts its peers, and an excerpt must show that many. `Client::registry` is [proved fresh](stale-reads.md). `revoke` acts on a peer that it finds in any registry,
and asks for a fresh one only before it says that there is none, as does the search for a root key or a signer. `peers` waits 5 s for a proof, and otherwise says which height it shows.
Look-ups of what never changes, and loops that wait for something to appear, use `known_registry`, which sends nothing.

**Tests.** `a_member_cannot_leave_a_peer_out_of_its_brokers_list`, `one_member_cannot_hide_a_brokers_peers` and `a_registry_that_is_minutes_old_is_not_believed`.

**The cost.** Four bytes in each account, which changes the registry's encoding and root. `peers`, `rekey` and resolutions wait for a block, and drafting a resolution needs the log to move.

**What was tried against it.** In 60 seeds of odd orders and recoveries, each peer of each broker was hidden in turn after every block. No list that passed lacked a peer, and no true one was refused.

**A name that had come to mean two peers.** `revoke --force` goes by any registry that has the name. So a member that was behind, or lied, could hide a later peer of that name, and every peer is `laptop` unless it is named.
The command revoked the earlier one, said that the name was revoked, and exited with 0. Once its order is saved it now looks again, at that height or later. If a peer still has the name, it says which and exits with 6.
That costs one question. `a_forced_revocation_on_an_old_registry_does_not_pass_over_a_later_peer_of_that_name_in_silence` fails without it. The earlier peer was revoked all the same, [until names needed a fresh registry](../keys/revocations-that-did-not-hold.md#a-forced-revocation-hit-an-earlier-peer-of-the-same-name). `id:` names just one.
By reading, that look cannot find the revoked peer itself: the client has taken the receipt's header and refuses any lower registry, and no number is given out twice. If no member answers it, the command exits with 6, even for `id:`, and says that the peer is revoked.
