# Overload from many modest clients

All figures are simulated, with seed 1 unless stated, in spells of 5 s: `harborline-sim 1 --load --pool 16 --machines 4`. That federation refuses nothing for a minute at 10,000 bookings a second.

The limiter here has since been [replaced](limiter.md).

## The problem

Offered 33,000 a second, it committed 2,070, then nothing, and still nothing ten seconds after the load had dropped to 5,000. Real processes had recovered.

**Our wrong guess** was that the simulation was at fault, since its clients see one booking for every fifty. With `--scale 5 --clients 1` the same federation did commit 12,600 to 18,000.
But eight clients at a scale of 50 behave as 400 real ones that each ask for 80 a second, and that is nearer to 3,000 brokers than one load generator is. It also collapsed with
thin links and idle cores. The client had three allowances that are harmless once, and were taken 400 times:

- Slowness never cut a window below 1,025 operations.
- An idle window was 4,096. Lateness shows after about two seconds, and by then more was under way than could end before its callers gave up.
- It resent 50 late transactions a second as probes.

## What was tried

Goodput in each spell at 33,000 a second, and in the second spell after it, at 5,000:

| | in overload | after |
| --- | --- | --- |
| at first | 2,070, 0, 0 | 10 |
| the floor and the probes scaled by the client's share | 2,070, 7,370, 1,270, 830 | 6,160, at a p99 of 1.15 s |
| that, and a batcher's queue bounded by three payloads | 4,920, 9,810, 6,070, 12,600 | 4,930, at 0.51 s |
| the idle window scaled too, for reads and writes | 10,670, 15,120, 13,930, 15,200 | 5,070, at 0.52 s |
| **the same for writes only** | 10,190, 12,770, 13,420, 13,900 | 5,040, at 0.51 s |
| that, and the bounded queue | 11,250, 12,340, 12,280, 13,790 | 5,000, at 0.53 s |
| that, and longer pauses after "busy" | 11,250, 12,340, 12,270, 13,610 | 5,040, at 0.55 s |

A client learns its share from its receipts: its own transactions against the certified weight of their blocks. No single peer can falsify that, and a client that has
the federation to itself behaves as before. We did not simply drop the floor, since strangers who only slow a federation down could then make a client refuse its own broker.
Reads are left out of the scaled window because only writes can widen it, and sixteen writes in a stall would have kept every read out. The last two changes gained nothing here. The longer pauses were left out, and the bounded queue
was kept for what it did [on real machines](../measurements/large-pools.md#overload).

**The price.** A client that has been a small part of a busy federation starts a burst with sixteen writes at once. That grows about sixfold with each half second or so, by arithmetic.
And modest clients now refuse near capacity: at 11,000 a second, one spell in twelve refused 2.5%.

## Thousands of clients

This is of the present limiter, before clients [slowed what they repeat](repeats-in-an-overload.md), and is in part still open. The same federation, with 84 more peers outside the pool, was offered 6,000 literal bookings a second, then 24,000 for 15 s, and then 4,000.

| simulated clients | which stand for | goodput in each spell of the overload | refused or failed, from 5 to 10 s after it |
| --- | --- | --- | --- |
| 8 | 400 | 7,340, 12,040, 10,570 | none |
| 40, with 24 peers outside the pool | 2,000 | 390, 12,870, 8,330 | none |
| 100 | 5,000 | 450, 0, 0 | 36% |
| 200 at a scale of 25, with 184 outside | 5,000 | 475, 0, 0 | 72% |

With 5,000, no block was saved for ten seconds, and the members' cores were never idle. Hardly anything was refused at first.
`three_times_capacity_from_thousands_of_clients_keeps_goodput` and `nothing_is_refused_five_seconds_after_an_overload_from_thousands_of_clients` were expected to fail. Both pass now.

### The cause

**The queue is in front of the inboxes, in the links that wait to be read.** In the tests' run, the members that we looked at had hundreds of messages waiting to be read, and for the first ten seconds next to none in any inbox.
Ranks, bounds and refusals all come after a message has been read, so two things follow:

- A member's link waits its turn behind every client's that is ready, so each step of a round takes seconds. Real peers did the same, and [now do not](#turns-by-who-a-link-is).
- No batcher sees that queue, so none says busy, which alone shuts a client's window for writes.

**Our wrong guess** was that a real peer's bounded inboxes would spare it. They did not fill.

The simulation does exaggerate. It reads every connection's urgent lane before any connection's bulk, so a hundred parts and shreds waited at one member for twenty seconds. A real peer takes connections in turn,
each with all that it has waiting. A model that did so too still saved no block for a whole spell, and failed both tests' limits. It was not kept, since it changes the story of every load and neither verdict.

### What was tried against it

- **Turns.** Strangers' connections queue for sixteen places in the runtime, so that a peer in the address book waits for few of them.
- **Saying busy when late.** With turns, an offer whose link has queued for half a second is turned back.

Simulated with that closer model, at 33,000 a second for three spells and then at 3,666:

| | blocks in each spell of the overload | goodput in those | in the two spells after | refused in the second |
| --- | --- | --- | --- | --- |
| neither | 2, 0, 5 | 550, 0, 0 | 240, 3,240 | 4.6% |
| turns | 4, 1, 4 | 590, 1,220, 10 | 0, 0 | 1.4%, and 21% failed |
| turns, and seven late offers in eight turned back | 4, 3, 4 | 570, 1,970, 220 | 3,860, 7,910 | 15% |
| turns, and every late offer turned back | 4, 6, 11 | 580, 2,070, 4,430 | 8,960, 4,410 | none |

With turns alone, refusals ended ten seconds later than with neither, in seeds 1 and 2. Having clients resend less, or not at all, while their answers were late gained little or nothing.

Then four real peers, in a debug build, shared one core of a busy machine. 3,000 strangers each asked every peer for its tip four times a second, while two clients made about 300 operations in 12 s, with a patience of 10 s.
Thousands of real clients would not fit on that machine. Each figure is of one run:

| | blocks a second | operations that failed or were left unknown |
| --- | --- | --- |
| no strangers | 5 | 0 |
| neither | 0.7, 0.8 | 33, 0 |
| turns | 3.2, 3.8 | 78, 107 |
| turns, and seven late offers in eight turned back | 2.4 | 236 |

**Neither was kept.** Turns keep the log moving, but more bookings fail, we take it because the rounds then use the core that the clients' links had. They did help when only two of the four peers were flooded,
where a booking's median fell from 659 ms to 213. Saying busy when late ends an honest overload, but lets strangers who only lengthen the queue have every broker's bookings refused.

A fix must tell whose links make the queue.

### Turns by who a link is

Real peers now do. The simulation has no such turns, and its two tests are still expected to fail. Saying busy only to a broker whose own turns are late was [tried only there](repeats-in-an-overload.md#what-is-left).

- **On the links.** A link to a peer in the address book waits for no turn, unless its last step took over a millisecond. Any other waits for one of its party's four places, and then for one of sixteen. A party is a broker, or all strangers,
  or all newcomers, which are the handshakes and each link's first eight turns. A turn is one poll of the link's task, reading and writing, so half a message or a caller that does not read holds none.
- **In the inboxes.** A broker's clients share a turn. Strangers have room of their own, and one turn in five while clients wait.
- **Who a link is.** Its pass says so, which a client now shows before any message, and not only before a read. The key is looked up again whenever the link is heard, so a revoked key is a stranger's.

The experiment above was made again, on another machine: four peers on one core, 3,000 links that each ask every peer for its tip four times a second, and about 360 operations in 12 s, with a patience of 10 s.
Each figure is of one run:

| | blocks a second | operations that failed or were left unknown | a booking's median, in ms |
| --- | --- | --- | --- |
| no strangers, before and after | 5, 5 | 0, 0 | 152, 155 |
| before | 0.5, 0.7, 0.6 | 277, 249, 232 | |
| turns on the links alone | 3.6, 3.1 | 244, 270 | |
| **turns on the links and in the inboxes** | 2.9, 3.2, 3.7 | 0, 0, 0 | 926, 836, 881 |
| before, if the links all have one rival's pass | 0.5 | 245 | |
| after, likewise | 3.6 | 0 | 864 |

**Our wrong guess** was that turns had failed more bookings because the rounds took the clients' core. Once the links are read in turns, the node's inbox fills: it refused half of all messages,
and gave a broker's client one turn in 3,000.

The tests are `a_peer_in_the_address_book_does_not_wait_for_every_stranger`, `a_brokers_link_does_not_wait_for_every_stranger_nor_for_every_link_of_a_rivals`,
`an_enrolled_clients_link_does_not_wait_for_every_stranger`, `callers_that_stall_hold_no_turn_from_a_newcomer` and the inbox's own.

**The price.** Each step of a client's link goes through the runtime's queue once more. At 2,000 bookings a second on that core, with no strangers, goodput was the same. The median was 205 to 238 ms
in three runs, where it had been 200 and 214, and the p99 334 to 479 ms, where it had been 313 and 346. An inbox can hold as much again for strangers as for clients, and a batcher checks one more signature for each link.
[At the high rates](../measurements/cost-of-the-fixes.md#turns-for-links) goodput was within noise on a quiet host.

**What was tried against the turns.** Three things were worse than with no turns. Each has a test, which failed before its fix:

- **A member that floods its link.** Only sixteen turns fit between two of its steps, where every client's link had been read. Three such members would hold all of a peer's threads for links.
  After a long step such a link now [gives way](#a-members-long-steps): `a_known_peer_that_floods_does_not_take_a_long_step_for_every_few_brokers`.
- **A stranger that is held back** still had the strangers' one turn in five, for its dear messages. It now has one in 65, where before the turns it had one in 1,025:
  `a_stranger_that_is_held_back_loses_the_strangers_share_but_does_not_starve`.
- **With `answers_strangers`,** each stranger's read ranked as a client's, with as many turns as a whole broker. One rule now ranks every message: `a_strangers_read_waits_among_the_strangers_where_anyone_is_answered`.
  A keeper still sends its answers to such reads together: `a_keeper_holds_its_answers_only_briefly_and_while_a_clients_or_a_strangers_read_waits`, which fails if only clients' reads are counted.

By reading, no wake-up is lost, nothing waits while it has a turn, a pass is of no use on another link, and there are no more than two parties for each broker.
The tests of order passed 73 times in 73 on one core, beside two busy loops.

### A flood held up `revoke`

The experiment was made once more, after those three fixes, with three brokers booking. While the flood went on, a fourth broker's root key then revoked its writer, and one member was killed and started again.
Each figure is of one run. Beside strangers, `revoke` had a folder with only the genesis file. Beside the writer's own links, it had a peer's folder.

| | the 3,000 links | blocks a second | failed or unknown | a booking's median, in ms | `revoke`, in s | the member has caught up, in s |
| --- | --- | --- | --- | --- | --- | --- |
| no turns | strangers' | 0.3 | 343, and none committed | | over 30 | 8.9 |
| turns | strangers' | 2.8 | 0 | 918 | 24.6 | 1.8 |
| turns | the writer's | 3.8 | 0 | 856 | over 30 | |
| **a root key has turns of its own** | strangers' | 3.2 | 0 | 881 | 2.0 | 1.4 |
| likewise | the writer's | 3.4 | 0 | 868 | 2.3 | |

**The cause.** The command showed its folder's pass, or none. So each of its questions waited for every link of the stolen key, which is the same broker's, or for every stranger.

**The fix.** `revoke` shows the root key's pass from its first message, and a member gives each root key a party of its own, on the links and in the inboxes. That pass gives no right to read, and no message has changed.
**Our wrong guess** was that it would be enough for the pass to name its broker. The root key then waits among the thief's links.

`a_root_keys_link_does_not_wait_for_every_stranger` fails if root keys are not looked up, and `a_root_keys_link_does_not_wait_for_every_link_of_a_key_that_it_is_to_revoke` if they share their broker's turns.
That the command shows this pass is seen only in the table.

**The price.** A broker that floods with its root key too has two parties' turns. A member keeps a table of the root keys. With no `--root`, as in a test federation, `revoke` first finds its key by the folder's pass.

**What that broke.** If no receipt came and most members had forgotten the order's outcome, `revoke` could not search the blocks, and said unknown of a peer that was revoked. It now asks the registry then, for up to 2 s.
If that proves the peer gone, it says so with the registry's height, which may be later than the order's. Otherwise it still says unknown, with the ticket.
`a_revocation_whose_outcome_is_forgotten_is_told_from_the_registry` fails without that. It runs the library's call, and not the command.

At first it was enough that the broker's list lacked the peer. So the library called a peer revoked on a registry from before its enrolment, if the members that answered were behind or lied, and also one that was another broker's.
By reading the command was safe, since it has found the peer in that list already, and a client takes no older registry. Now the registry must show that the peer's number was given out and that its row is gone, which no hidden row does.
`a_peer_is_not_called_revoked_on_a_registry_from_before_it_was_enrolled` failed before, and so did the test above with a rival's peer.
By reading, a member can forge neither half: the count of peers is in the registry's root, a hidden subtree hides each row below it, and no number is given out twice.

### Keys that kept their turns

A link's party was said anew only when it brought a whole message, and a thief's links need never finish one. So the links of a replaced root key stayed in the new root key's turns, and those of a revoked key in their broker's.
The root key of a broker that had been removed had turns, and a client's rank, for good.

A peer now says the party of every link with a pass anew when the brokers change, and with each new pool. That costs a look-up for each such link, about once an epoch. A removed broker's root key is a stranger.
Each of these failed before: `a_new_root_keys_link_does_not_wait_for_every_link_of_the_key_that_it_replaced`, `an_enrolled_clients_link_does_not_wait_for_every_link_of_a_key_that_was_revoked_an_epoch_ago`
and `the_root_key_of_a_broker_that_was_removed_has_no_turns`. The first two show the stale party with idle links that then ask once. Links that trickle bytes were not tried.

By reading, a root key's pass cannot be taken for an order, since their digests are of different purposes, and `revoke` asks nothing that needs enrolment but for that search of the blocks.

### A member's long steps

**How it showed.** A broker's 320 links were served four at a time, with a long step of a flooding member between each four and the next. And beside thousands of busy brokers, one long step made an honest member wait for them all.

**The cause** of both was that a member paid for a long step with one wait for a place. That wait was nothing if few brokers were busy, and had no bound if many were.

**The fix.** It now pays in time. After a step of over 1 ms, its link waits until turns have taken as long, up to 10 ms, or until no link with a broker's key wants one. A turn counts as at least 10 µs.
Strangers alone never make it wait. Time is summed over turns, and the wait also ends once twice as much has passed on the clock.

**Tests.** `a_known_peer_that_floods_does_not_take_a_long_step_for_every_few_links_of_one_broker` failed before. `a_known_peers_long_step_does_not_make_it_wait_for_every_broker_or_link_or_stranger` holds the other side.

**Tried against it.** At first only turns ended the wait. A broker's sixteen links that took no time then drew it out for a thousand turns, and a lying member's steps of just under 1 ms ran between them.
One honest step of 10 ms waited for 251 of those, where before the fix it had waited for one. Hence the limit by the clock: `a_known_peers_long_step_does_not_make_it_wait_for_hundreds_of_anothers_short_steps` failed without it.
By reading, that limit only shortens a wait of up to 10 ms' worth of turns, and the link holds no turn and no lock meanwhile.

**The cost.** While brokers' links are busy, an honest member's link whose steps are long has a third to a half of a thread, where beside a few brokers it had nearly all. Each turn takes two more locks.
Four real peers and 24 clients on six cores, at 3,000 and at 12,000 bookings a second, committed as much as before, with no worse a p99, in two runs of each. No real flood was timed.

### What the turns leave

The strangers still use the core, so the log and bookings are slower beside them. A client that has named no key yet is a stranger, and so is a client at a peer outside the pool until it has read there.
What a relay carries for others takes no turns. A broker's links share its turns, so a stolen key with thousands of links slows its own broker until it is revoked, or to the end of that epoch if its links finish no message. Thousands of real brokers were not tried.
The rest is by reading, but for the first:

- A caller, be it a member or `revoke`, is a newcomer until its handshake ends, so a flood of calls slows that handshake, and more than it did when many brokers are busy too. The calls that a peer makes take no turns.
  `a_members_handshake_does_not_wait_for_a_flood_of_calls` was expected to fail. That test passes now.
- A root key is a stranger at a peer outside the pool, which has no registry. Commands other than `revoke` show the pass of their folder's key, if it has one.

## Notarized and never certified

With 66 seats that neither voted nor relayed (`--pool 100 --machines 50 --liars 33 --lies NoShreds,SilentRelay,NoVote,NoCertificate`), five blocks were saved in ten seconds though
only one round was skipped. Seats fetched shreds for about 450 ms. The leader had its payload at once, and so reached its timeout of 330 ms first. A seat that has voted to skip may not certify, and
all 134 honest seats were needed. A seat that has decided now waits as long as one that is fetching would. Those ten seconds then had 18 blocks and a p99 of 3.3 s, where half of the bookings had been refused.
The price is that a leader who proposes two blocks now wastes as much time as one who withholds its payload.
