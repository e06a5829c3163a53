# Shared proofs of freshness

## The problem

Each fresh read and each lease cost an empty signed transaction, which 133 seats checked and 200 stored. Leases for 200,000 gateways would have been 4,400 transactions a second, so a gateway kept one only after booking,
and [lost its first race](../measurements/uneven-races.md). A client had one proof on its way at a time, so a booking with a fallback [took two and a half trips](../bugs/client/bookings-behind-proofs.md).

[The design](../../docs/design/freshness.md) is Roughtime's: nonces go into Merkle trees, and one signature covers the root. Here that signature is the block's certificate.

## Why it is linearizable

A read begins, and its client then draws a nonce. Let H be a certified header, at height h, whose root is hashed from that nonce. Let B be any block that was certified before the read began.

1. B and H are both certified, so one extends the other.
2. A block's identity commits to its own header and to every ancestor's. If B were H or a descendant, seats would have signed a hash of the nonce before it was drawn.
3. So B is a proper ancestor of H. Rows that are proved at h - 1 or later reflect B.

The read takes effect when the block that it reads was saved, or at its own start if that is later. A client in fact reads at h or later, since its height never goes back.

- **Notarized but uncertified ancestors.** H's parent may have been only notarized when H was proposed. H's certificate saves the parent too, before the read returns, so the read shows nothing that can be lost.
  H may itself be saved by a descendant's certificate, and the three steps do not change.
- **Skipped rounds.** The argument names no round. That is why notarization is not enough: seats may vote to skip a round and still notarize its block. Slow seats can do that long after later rounds were certified,
  for a leader that has put in a new nonce. Such a block is new, has a quorum's votes and an old parent, and can never be certified.
- **A closing block** is proposed again with no content, so it keeps its root. Its certificate may be new while its root is old, which is why the root is in the header and not beside the votes.
- **Liars.** Whoever builds a tree can leave a nonce out, and nothing more. So no seat checks the root. The two roots of an equivocating leader make two blocks, as two dates do.

## The cost

These are counts, and were not timed on real peers. A nonce costs its member one SHA-256 node, a few more for its path, and an answer with a header. A member that is no batcher must also have checked that block's certificate, once for all its clients.
200,000 leases are 4,400 nonces a second: 4.4 for each of 1,000 members, and 70 for each of 64 batchers, where a member's limit is 5,120. A leader then hears about four messages from each batcher and sends one. A header grows by 34 bytes.

## What was chosen

**Members go through batchers.** Straight to the leader, 200,000 leases would bring each leader about 600 messages and as many replies, and every member would have to follow the rounds.

**The root is in the proposal.** 9bfec19d has the other design's timing: with `ROOT_IN_PAYLOAD` set, a block takes no root once its payload is sealed. These are simulated bookings with fallbacks, among 16 members in four sites, on seed 1.
Each range is of three spells of 5 s. A client then sent a nonce every 50 ms, and always waited for its proof.

| offered a second | root in the payload: p50; p99 | root in the proposal: p50; p99 | literal, with no proof |
| --- | --- | --- | --- |
| 2,000 | 529 to 544; 757 to 796 ms | 519 to 532; 753 to 767 ms | 291 to 307; 432 to 449 ms |
| 7,000 | 725 to 747; 874 to 908 ms | 686 to 696; 821 to 895 ms | |

We had expected more. A light payload is sealed only just ahead of its proposal, and the lead grows with the load. The proposal also needs two copies of each root, where the payload needs four or word of each seal.

**Each root goes to two leaders,** so a root that misses a proposal needs no refusal, and a dead or lying leader costs one round.

**Renewals wake no one.** Otherwise about 50 idle gateways would keep a log at five blocks a second for ever. So the header says whether any nonce was urgent, and only then does the block count as busy.

**A hedge is a new nonce,** which serves every caller so far. With the same nonce, each of a busy client's nonces would have needed a hedge of its own.

**The best choice goes alone while proofs are late.** Such an offer names every other choice's keys as read, so the seats check all that it rests on. Our first version left the free fallbacks out, and by reading could book the best choice beside a fallback that the broker had just taken through another client.
If it conflicts, its receipt is the proof, so a loser takes the two trips that it took before, and pays one more transaction. While proofs are prompt a booking still waits for one, so that a race ends in one block.

## The load tests

These are p99s on each test's own seed. The middle column is the shared proof by itself, with a nonce every 50 ms, and every booking waiting for its proof. The last also has later changes to the mempool.

| load | limit | shared proofs alone | as chosen |
| --- | --- | --- | --- |
| light | 1 s | 0.76 s | 0.72 s |
| after a skipped round | 1 s | 1.09 s | 0.91 s |
| 5 s after three times capacity | 1 s | 1.56 s | 1.15 s |
| the same, with batchers that swallow | 5 s | 2.7 s, but a goodput of 9,100 a second where 9,350 is due | 1.7 s |
| beside a flood | 5 s | 4.7 s | 1.0 s |
| 66 seats withhold all, once leaders are settled | 5 s | 2.4 s | 2.7 s |
| as an epoch begins, and they withhold all | 5 s | 6.3 s | 4.8 s |
| as an epoch begins, and they tell every lie | 5 s | 7.1 s | 5.3 s |

Spacing nonces by a third of a proof's time saved little at 7,300 a second: cores were 61% busy for 62%, and 58% with no nonces. How long a booking waits for its proof matters more. After a skipped round:

| a proof is late after | 600 ms | 400 ms | 300 ms | 0: the best choice always goes alone |
| --- | --- | --- | --- | --- |
| p50; p99 | 782; 1,147 ms | 781; 1,044 ms | 683; 907 ms | 420; 632 ms |

Never waiting is best on this load, which has no races. In a race it would cost each loser a second transaction, which we did not measure, so we kept 300 ms. With a read index it is [now 200 ms](kept-dates.md#under-the-load-tests).

At first only the last proof said whether proofs were late. Under load, one that was prompt by luck made the next bookings wait 300 ms for nothing. Proofs now count as late for a second.
After a skipped round, on seeds 1 to 3, that took the p99 from 888 to 1,049 ms down to 636 to 708. Adding the gap between nonces to the last proof's time gave only 838 to 961.

## Tests

`client/tests/federation/freshness.rs` has an idle log, version 1, replayed and forged proofs, members that swallow, epochs' edges, a stall and a flood. The simulation's liars swallow and refuse nonces, replay and forge proofs,
send them from blocks that are only notarized, and as leaders drop the root. Its oracle holds each proof to be above every block that was saved when the read began. The fuzzer's target is `nonces`.

## What was tried against it

A reading by a model that did not write it found no stale or wrong answer. These are now tests:

- **A late caller.** With every proof held back for 2 s, each of 60 callers gets a height above its own confirmed write. A reader whose nonces are lost is refused, though an earlier reader's proof arrives while it waits.
- **The switch of versions.** 149 callers straddle it, and each has a fresh proof within a second. So has a client that last saw version 1.
- **A root under version 1** changes no byte of the block. Under version 2 it changes the block's identity.
- **A best choice that goes alone.** 120 random bookings and moves of overlapping slots, open and held, end the same from an old read with no proof as from a fresh one.
- **A real gateway's start.** Its first booking waits for no nonce when it is unused, has a damaged header file or has a wiped disk. A kiosk opens no header file.

These held by reading, and were not run:

- Each step of a path hashes what is below it, so no path can leave the nonce out. The header must be certified and tied to the client's log, which rules out a block that a recovery dropped.
- Proposals are neither signed nor stored. Seats vote for the block's identity, and store its header, so a restart and a closing block keep the root.
- In the gateway, rows are shared only by exact height and keys. A later range serves an earlier height only where its rows and tombstones show that height. A page's replay is reused only for the same rows.
- A write whose long answer is dropped gets 504, which means unknown. One that a stopping peer refuses has not begun, and under a request key is unknown too.

What it leaves:

- A stranger's urgent nonces keep an idle log at full pace, at no cost to the stranger. Its empty transactions did the same before, and cost the seats more.
- A gateway asks for its first lease 5 s after it starts. A booking before then may wait for a proof.
- In a stall, a booking with fallbacks may now end as unknown, with a ticket, as one with a single choice does. It used to fail before it had sent anything.
