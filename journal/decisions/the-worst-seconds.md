# The worst seconds: edges, returns and old repeats

## The problem

[Among 20,000 peers](../measurements/the-peak-at-full-size.md#the-worst-seconds), machines that came back made 32% of the waits over 1.5 s, and epochs' edges 29%. Old repeats stayed `unknown` for a minute, and lists of the busiest facility took two.
None of those had been traced. **No fix below had run at that size** when this was written. [A later run](../measurements/the-release-at-full-size.md#the-worst-seconds) showed no gain at edges, and found another cost of returns.

## Edges

**A new pool undid all that members had learned about who lies.** A member drew its next batcher blind, and a tenth of those swallowed. A caller then waited out its timer and sent another copy, which met the same odds.

We had expected the new pool's first payloads or its cold links, and read that code first. But with no liars the simulation has almost no edge, and with liars that only swallow it has the real run's 1.9 s:

```text
harborline-sim 1 --load --pool 400 --crew 1 --machines 200 --clients 100 --scale 25 --epoch-blocks 60 --seconds 1 --rates 4000,4000,... --liars 10 --lies Swallow
```

| p99 in ms, of 160 bookings | a calm second | the edge's second | the next |
| --- | --- | --- | --- |
| no liars | 650 | 714 | 697 |
| no liars, with auditions | 650 | 725 | 662 |
| a tenth swallow | 650 | **1,719** | **1,838** |
| the same, with auditions | 650 | 767 | 1,193 |
| a tenth tell every lie | 700 | 2,291 | not run |
| the same, with auditions | 700 | 1,041 | not run |

These are virtual times, of one edge on one seed, and each p99 is the second slowest booking.

| option | why or why not |
| --- | --- |
| Two copies of each transaction until a batcher has sent a receipt | It doubles what leaders check, in the blocks that have least slack. Not built |
| A proxy sends a second copy after three blocks | That is no sooner than its client does. Not built |
| A batcher acknowledges what it takes | A liar can too, and it costs a message for each submission. Not built |
| **Try the next batchers out beforehand** | Chosen. It needs no new message, and costs four nonces for each member in an epoch |

Twelve blocks before the edge, a member asks four of the next batchers for the time, and for the proof of a nonce (`fresh/audition.rs`). It begins the epoch with the nearest that passed.
That stops batchers that are dead or always swallow. A liar can tell a trial from real work, and one that passes is left as it would be in mid-epoch. A test federation's liar passes one time in five.

A review found that a winner which died before the edge was still used, that a restarted batcher could win before it could batch, and that 0.2.0's batchers would all fail. Those are fixed. The table is from before that.

**What is left** is each client's own new proxies. A tenth of those lie too, which is the likely cause of the 1,193 ms. Only a client that books in an epoch's last seconds could try them out, and we did not build that.
The real run's small first blocks were not explained.

## Returns

**A restarted gateway passed `/v1/health` as soon as it had a recent block,** which took 0.1 to 0.2 s. Its first booking then sent 17 to 21 messages and not 4, for its broker's keys and its links.

A restarted gateway now rehearses: it opens its freight, proves freshness and reads a key (`gateway/warm_up.rs`). Health and `serving` wait for three rehearsals in a row of under 500 ms each.
That bound grows by 25 ms a second, for slow lines, and the wait ends after a minute in any case. Calls are answered throughout.

| one gateway among 72 real peers on five busy cores, down for 50 bookings; one run each | before | now |
| --- | --- | --- |
| healthy after | 0.2 s | 37 s |
| its first booking then | 1,859 ms | 844 ms |
| that booking's messages, and the process's CPU time meanwhile | 21; 357 ms | 5; 17 ms |
| the next three | 578 to 1,168 ms | 664 to 913 ms |

**The first version was not enough.** We restarted a machine of 11 peers on one core, among 88 peers at 300 a second, with `scripts/fleet`. Two of its gateways passed three rehearsals after 3.5 s, before its members had caught up, and then took 2 s to book.
The p99 of the 10 s with the return was 2.3 s, against 1.5 s with no warm-up. That core was too small for nine members, and other programs shared it, so the run was slow to its end and those two figures say little.

So in a large pool, rehearsals must now stay prompt for 100 ms for each block that the peer has missed, up to 10 s. **That race was not run again.** The table above is of this second version.

**Members that are cut off or come back cost the others little,** at least in the simulation. With 40 of the 400 members above down for 5 s, no round was skipped. The worst second's p99 was 1,059 ms at the cut and 1,024 ms at the return, against 650.
So we changed nothing there. The simulation's links cost nothing, and its machines do not start 83 processes at once.

In the real cut, 2,544 requests needed a second call, which is 2.5% of a window. Their callers took 1 to 2 s to notice that a gateway was gone, so that probably set the cut's p99. A gateway cannot shorten it.

## Old repeats

A repeat believes its marker if the key that signed it is still enrolled. It knew that only from the signer's entry, if that had not changed since. **But every heartbeat changes the entry.**
So a repeat of a few minutes' age rebuilt its marker's whole block from 50 seats or archivists, to read one signer.

| option | why or why not |
| --- | --- |
| A booking's other rows bear the marker out, as for plain keys | An appointment's record is its marker, and a `taken` has no other row |
| A date in each peer's entry | That struct has no list of version 4's fields |
| **A date in the broker's account, of its last rotation** | Chosen. It is one more small read, and only after a heartbeat |

`a_repeat_fetches_its_markers_block_only_if_a_key_has_been_replaced_since` shows that no piece is fetched. The block is still fetched for a marker from before version 4 or a recovery, for a revoked signer, and after any of the firm's peers has had a new key.

## Lists of the busiest facility

This was not reproduced or mended. By the workload's arithmetic, that facility had 131,000 requests over about 1,000 days, and the next had 75,000 over 600. The read-back goes day by day, so its last 400 days touch no other facility.
All of those lists then read one shard, mostly from its first two keepers, and a gateway whose members say "busy" admits only two more lists. Spreading bulk reads over all of a busy shard's keepers is the first thing to try.

## The testbed

Churn removed a retired peer's folder by a path that ended in a slash, which follows a link. It now renames the folder first, so neither a link nor half a folder keeps a peer's name.
`scripts/fleet` now watches the machines that may be switched off, and says which came back under load.
