# One broker's addresses used up every member's files, or filled its log

**How it showed.** 900 kiosks that each named four ports as relays stopped all the honest peers. Kiosks that named an honest peer's address had each member call it hundreds of times a second, and log 9 GB a day.

**The causes.** Any port that took a connection got a whole endpoint, with no bound on their number. A failed call was repeated each second for good, with a warning each time. `peer.log` was set aside only at a start.

**The fix.**

- Another peer's relay must pass a relay's handshake before it gets an endpoint. There are 256 such endpoints at most, or one for each 32 files of the limit.
- Each relay has one check at a time, and there are 64 at once. Relays that were silent have 64 of their own, so they hold up only each other. 128 names are looked up at once.
- An address at which another key answers rests for twice as long each time, up to five minutes, unless it changes or its peer calls. A peer that is merely down is called as often as before.
- Each kind of fault of each peer is logged once an hour, and `peer.log` is set aside whenever it passes 16 MB.

**Tests.** `a_broker_whose_peers_name_many_relays_does_not_take_a_members_files`, `a_broker_whose_peers_name_an_honest_peers_address_does_not_have_the_members_flood_it`,
`an_address_at_which_another_key_answers_is_called_ever_less_often_until_it_changes`, `a_log_is_set_aside_while_its_peer_runs`.

**The cost.** The first call through a relay takes about four more round trips. A peer whose port another peer had for a while is called again within about as long.

**What was tried against it,** by reading only. A key that calls, to end its address's rest, pays a handshake for each call that it provokes. One that changes its address pays a transaction, and the rests then double again.
Many spellings of one true relay each get an endpoint, within the 256, and their broker gives way first. Naming another's relay [does harm](shares-of-links.md).

**What is left.** The bounds were first not [shared by broker](shares-of-links.md). Each of a broker's keys can still hold one socket, though never one of the store's files.
