# Submitting through three members

Figures are arithmetic unless they are called simulated or counted. The peak is 200,000 clients that each book once in 5 s, a pool of 1,000, and blocks of 8,000. A message costs a small machine about 80 µs at each end.

## The problem

Only 64 batchers took transactions. Each would have 3,125 clients' links, of the 4,096 that a peer takes, and all of them would move at each epoch's edge. A client whose receipt was late tried one batcher after another, so a stall made handshakes.

## The options

| | every member sends to the leader | **members pass on to 64 batchers** |
| --- | --- | --- |
| A leader's messages in a round | 2,000 if each member sends one part: 160 ms of a core. Sent as they come, up to 9,000 | 464 at most: 37 ms |
| Who needs a block's outcomes, of 320 KB | All 1,000. That is 235 MB more a block, or 29 KB a booking, where all deltas have a budget of 40 | The batchers |
| Who must follow every round | All 1,000: each gets three more certificates, and does one more pairing, in each | The batchers |
| Extra hops | None, but one part a round waits 100 ms on average | Two, for 94% of bookings |
| Extra bytes a booking | | About 1.2 KB |
| A first try meets a liar, with a tenth lying | 10% | 19% for an epoch's first twelve blocks, and then 10% |

The first lost by that arithmetic, and was not built. The hops were simulated, with 160 members of which 96 are no batchers (`harborline-sim 1 --load --pool 160 --machines 80 --seconds 4 --literal --clients 40 --rates 2000,2000`).
Against clients that dial batchers, the median rose from 329 ms to 348, and the p99 from 515 to 533. With epochs of 30 blocks and 100 members the p99 was about 505 ms either way.

A proxy handles 40 bookings a second. Each costs four messages and a lone signature, about 0.4 ms, so with a pairing for each block and three handshakes a second it spends some 2.5% of a core. That was not measured on real peers.
Counted by `no_member_of_a_thousand_has_1500_links_of_200_000_clients`, the busiest of 982 members is chosen by 1,247 clients. Links go by stake, at 600 for each place in a crew, so a member with three places has 1,800.

## The details that mattered

- **No new message.** A proxy is an ordinary client of its batcher, and cuts each client's proof out of the one that it is sent. What a member sends is never passed on, so there are no loops.
- **A proxy checks receipts.** Passing them on unchecked would save a pairing, but a lying batcher could then have honest proxies blamed for ever.
- **Only silence or a lie moves a proxy to another batcher.** Our first rule also moved it on refusals. A flood could then have driven each proxy on until it reached an accomplice. A client's repeat goes to a fresh draw instead.
- **Keeping every member that stays is not safe.** A liar with one large peer is in every pool, would gain its share of each epoch's movers and lose none, and so would end with a slot of every client. A member is kept
  with the odds of its new stake to its old, and movers go only to stake that is new. That is the maximal coupling of the two draws.
- **More proxies are earned by receipts,** and not by what is in hand, which grows in a stall.
- **A proxy insists.** To prove a transaction doomed, a client must search outcomes, which takes a link to a batcher. A certified conflict takes none.
- **Batchers count by stake.** The set is again the roster's first 64, but a draw among them, and a leader's time for checking, go by places in crews. That replaces the rule for [slight batchers](../bugs/mempool/many-small-batchers.md).
  Liars can still be most of them by count. No roster's encoding changes.

## What is left

- A search for a transaction whose window has closed still goes to a batcher.
- A proxy did not prefer a near batcher. [It now does](a-shorter-path.md#near-proxies-and-batchers).
- A batcher that refuses everything keeps its proxies for the epoch. Their clients lose a round trip, and move on.
- In a lasting overload every proxy refuses, so each client replaces one about every 12 s. That is 17 handshakes a second at each member.

## What was tried against it

Each of these has a test that failed before its fix.

| attack | what happened | fix |
| --- | --- | --- |
| A broker with a fifth of the stake has 60 of the 64 batchers, and they say "not enrolled" while the honest four are busy | The client believed them | `Order::are_most` counts members by stake, for all three of the client's majorities |
| The same 60 are silent, and the four are busy for 2 s | The question was unanswered after 15 s, since it visits all before it asks any again | The rule for slight batchers is back, for the client's list only. Several lying brokers still get round it, so that known issue stays |
| A client sends one transaction to a batcher over four links and through a proxy | The batcher keeps four links for a transaction, and dropped the proxy in silence. Silence moves a proxy, so by reading a few links could have moved every proxy until it met an accomplice | A link that loses its place is told "crowded". So is one whose old receipt there is no time to send, which has no test |
| A batcher that has been sent a repeat answers with 100 receipts from a later block | They displaced the honest batcher's, which awaited the proxy's next header | Those receipts are in a fair queue |
| A damaged genesis file names a member that its roster lacks | Working out the batchers panicked, as the fuzzer found | A roster that is read from a file is checked like one from a peer |

**What held.** By reading, only a receipt, a search or rows that doom a transaction end its chase, so no refusal, hedge or late copy can make a request say "nothing changed" or sign again.
The client checks each receipt that a proxy has cut, and the fuzzer now checks that every cut of a sound proof is sound. The list of batchers is worked out from the roster, and is in nothing that is stored or signed.

On real peers, `scripts/gateways steady:20 --peers 100 --seconds 40 --dev-flags='--crew 1 --epoch-blocks 40 --liars 10'` booked 821 appointments and found 36 taken, across three ends of epochs. None failed, and the history passed `check`.
The median was 0.9 s and the p99 2.6 s, in a test build before these fixes, on a machine with three times as many runnable threads as cores.

**A test that was itself wrong.** `a_read_needs_one_honest_keeper_and_with_none_is_never_wrong` failed after one change to heartbeats, and passed again after unrelated ones. The first block had not got later: dd16e7e4's founders also vote after 2.5 s,
since a founder cannot tell a new folder from an old copy of one. A client that drew a patience of 2 s and read at once was bound to fail. Its brokers now wait for the first block, and the half with an honest keeper runs ten seeds, where it ran one.
