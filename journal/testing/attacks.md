# Attacks by a stranger and by a broker

`crates/harborline/tests/federation/attacks` attacks four real peers through their ports, with the keys of a fifth or with
none, while honest brokers book 100 slots a second. No booking may fail, and the history must check. During a flood, a
newcomer must also have a write saved by each peer without once being turned back.

Figures are single runs of the release build on an Intel Xeon (Emerald Rapids) VM whose load average was 55 to 150 from other
work, with three to five attacks at once. They show tenfold changes and nothing finer. "Before" is 3ece153, and "after" is just short of 10a6aad.
Other work on signatures and rows landed between the two.

## What held

Nothing that was forged, replayed, too large, or signed for another round, epoch or federation was ever accepted, and no peer
stopped. Eight joins raced with one invitation, and one won. The certificates are real ones of all 200 seats, made with the
peers' own keys and passed off as others; one peer is then shown true ones, and believes them, so the test can tell.
1,500 sockets stuck in their handshakes changed nothing either.

## What did not

Every weakness was a way to make honest brokers wait, or be turned back. These are the bookings' p99 in the worse 5 s.
The lightest attacks leave it at about 0.3 s.

| attack | before | after | what changed |
| --- | --- | --- | --- |
| A stranger sends a broker's old transactions again | that broker was turned back | 0.54 s | One that is too old takes no broker's share |
| Whoever has a spent or expired invitation keeps using it | its broker was turned back | 0.33 s | Nor does that |
| 64 strangers forge, 256 to a message before and 1,024 after | 1.0 s, and 71 s of a peer's workers | 0.46 s, and 12 s | The porch |
| The same from a broker's links | 4.6 s, and 112 s | 1.0 s, and 15 s | A forgery sends its broker's links back to the porch |
| 64 strangers ask for whole shards | 17 s | 0.35 s | Dear questions go last |
| They read none of the answers | a newcomer's large messages got no answer in 120 s (on 3362880) | answered | The longest holders are hung up on |
| A member sends false headers | 2.5 s, and 14 s of the node's one thread | 0.94 s, and 1.5 s | One pairing for a forger, until the next pool is drawn |
| A member sends one batch again and again | 4.8 s, and 72 s of workers | 1.5 s, and 23 s | A sender gets two blocks' worth checked a second |

A member that takes its turn to lead and stays silent seems to cost about 0.7 s by itself, which is part of the last two rows.
Only the first two and the sixth made a test fail. The rest showed as time, which no test asserts, so each has a test of its own rule.

## The porch

A client's link has a key of its own, and a transaction could be anyone's until its signature is checked. So a gatherer
cannot tell a broker from a stranger without doing the work that the stranger wants it to do.

- **Shares by link**, which we had, are no defence: keys are free.
- **Shares by the signer that a transaction names** let a stranger fill a broker's share by naming it.
- **Links made with enrolled keys** would tell them apart. But one key is one process, and a broker's key signs in many.
- **Hanging up on a forger** costs it one handshake, and does nothing about sound transactions copied from the log.

We only reasoned about those. What we chose is that a link earns its way in. Until it has brought something new that a
broker signed, it shares one worker with all such links, in turn. That job starts at once, so an honest first booking
loses nothing, and later ones cost one more look in a map.

**The porch alone was not enough.** With 1,024 forgeries to a message, 89 bookings failed in one test. To refuse a transaction means
hashing it for its id on the node's thread, which in the other was busy for 13 s of 22. Now a link that is refused at the door is not read for
a second. Transactions became cheaper to hash at the same time, so we cannot say how much of the gain is which.

## Dear questions

Senders took turns by message, and one message can ask for 2 MB. We first held back whoever had just been given a long
answer. Reads still waited 12 s, since each fresh link got one chunk before anyone knew. A question for a chunk now goes
last from the start.

## A busy gatherer that was only crowded

The two floods of forgeries failed three times in seven runs of their suite, at load averages of 110 to 590, with bookings *refused*. Four at once on each of
three sets of four cores brought that about at will. In every run that failed, and no other, the broker's own client had cut its window to under 200 writes.
It does that when over a third of the gatherers say that they are busy, and strangers could make them say so in two ways.

| | runs that failed |
| --- | --- |
| at first | 6 of 24 |
| A link that finds the porch full is told `Crowded`, which makes it pause but cuts no window | 1 of 48, by the second way |
| A peer's inbox assures each sender half of an equal share, where it was 8 KB | 1 of 48, and none was told "busy". One booking ran out of its minute |

The last runs were slower, but so was the machine. Side by side, the median run's p50 was 10 s with the inbox's change and 12 s without, and one of the 12 without it was refused.
We thought of never cutting a window below what is harmless, but then thousands of small clients would not back off in a true overload.

## The gateway

It listens on loopback, where any user of the machine can call it, and it shares a process with the peer. These attacks have no token, and are single runs on a busy machine.

| attack | before | after (bf0bb33) |
| --- | --- | --- |
| Connections that never finish, against a limit of 4,096 files | **The peer stopped**, as if its disk had failed: it could not open its journal | Bookings took 0.03 to 0.56 s, and an older watch lived on |
| 256 connections ask for the OpenAPI document | 11,500 answers a second, and bookings took 1.8 to 6.2 s | 143 a second, and 0.03 to 0.56 s |
| A head of 200 KB | It was read and answered | It is cut off at 64 KB |

We chose no time limit for an idle connection, since to close one just as a broker's program sends a booking on it would leave that booking undecided.
The flood's test bounds how many answers it got, and not how long bookings took, since a busy machine can only make those fewer.

## Clocks

- After a quorum with fast clocks had dated a block an hour ahead, every later block was more than 10 s from every
  corrected clock, and got no vote. To accept any block that is as early as its parent allows would end the stall, but a liar
  who proposes early would then push the log's time ahead without limit. So such a block gets its vote 300 ms into the round,
  and adds 200 ms to the log's time.
- A client asks other keepers when a header is 2 s old, and a liar can date blocks 10 s ahead. Narrowing that would have
  cost honest laptops their margin. The client now notes how far ahead its tip was dated when it came, and counts ages from that.

Both are tested with real seats in virtual time, since a test cannot set a process's clock.

## Not done

One machine plays both sides, so no flood here filled a line or exceeded about 50 MB/s at a peer. There were at most 64 links
where a peer takes 4,096. The rogue broker has one peer, and never leads: `sim` and `torture` have lying leaders.
No attack went through a relay. [threats.md](../../docs/design/threats.md) says what is still not defended.
