# Landmarks and joining

## The problem

To walk an epoch takes its roster, which is up to 150 KB. A newcomer has 512 KB in all, so it can afford three.

## The choices

**Every second epoch.** Brokers sign in the first half of the next one. So a newcomer needs at most three rosters, the next
pool's included. Every fourth would have needed five.

**Through the log.** Cosignatures are actions, and the registry keeps their sum and a bit for each broker. Collecting them
outside the log would have needed a role of its own, and a way to spread the result. A seat adds up a block's cosignatures and
checks the sum once. Only if that fails does it check each, which their weight has paid for.

**The header names the broker table.** So any header that a verifier trusts says whose signatures count: genesis, an
invitation's pin, or a sleeping client's own. A route carries only the cards that changed. A key that is new in a hop must
prove possession there, or it could be made to cancel the honest ones in the sum.

**The server halves the jump.** It has the table's history, so the newcomer needs one round trip. The registry keeps only the
first and last landmark of each table. Where over half of the stake changed keys between two landmarks, the newcomer walks that
stretch, if anyone still has its headers.

## What it costs

Measured by `cargo run -p harborline-protocol --example joining` (7e75931), on a real ledger with no network, and 1,000
brokers. The total is the worst case among honest peers: six routes, three rosters with a header each, the newcomer's own
row, one shard's keepers and one read. [scale.md](../../docs/design/scale.md#joining) has the plot.

| epochs | keys | peers | route | header | rows | read | rosters | total bytes |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 12 | 10,000 | 1,000 | 666 | 537 | 11,574 | 873 | 304,773 | 322,827 |
| 108 | 10,000 | 1,000 | 730 | 601 | 14,129 | 873 | 307,008 | 328,193 |
| 1,008 | 10,000 | 1,000 | 794 | 665 | 40,981 | 873 | 303,366 | 351,979 |
| 10,008 | 10,000 | 1,000 | 794 | 665 | 41,590 | 873 | 304,248 | 353,470 |
| 12 | 100,000 | 1,000 | 666 | 537 | 11,574 | 1,011 | 304,773 | 322,965 |
| 12 | 1,000,000 | 1,000 | 666 | 537 | 11,574 | 1,113 | 304,773 | 323,067 |
| 12 | 20,000,000 | 1,000 | 666 | 537 | 11,574 | 1,281 | 304,773 | 323,235 |
| 12 | 10,000 | 2,000 | 666 | 537 | 11,342 | 873 | 370,386 | 388,208 |
| 12 | 10,000 | 5,000 | 666 | 537 | 11,601 | 873 | 415,956 | 434,037 |
| 12 | 10,000 | 10,000 | 666 | 537 | 12,616 | 873 | 434,061 | 453,157 |
| 12 | 10,000 | 20,000 | 666 | 537 | 13,255 | 873 | 448,206 | 467,941 |

Rosters are nearly all of it, and stop growing at 1,000 members. Names and addresses here take about 15 bytes together:
another 20 bytes a member would pass 512 KB in the worst case, and so would a liar who sent a wrong roster of that size.
Landmarks would then have to be one epoch apart. The read is of an idle shard, one of 1,024; a busy one's unfolded runs add a
few KB. A peer's gateway is a client, and fetches the same again, from its own peer first. The metric counts the peer's, and
so leaves out the read.

On real processes, `scripts/join 2000000` has a kiosk join four peers that have one shard of 2 million keys. Times are from
the start of `harborline join`. Each row is one run, on a machine that others were using.

| commit | bookings a second | first verified read | serving | proof bytes |
| --- | --- | --- | --- | --- |
| just after 3ece153 | 200 | 0.1 s | 5.4 s | 5,323 |
| between those, six runs | 40 | 0.1 to 1.3 s | 5.8 to 22 s | 2,472 to 3,149 |
| 45d2abe | 2,000 | 0.2 s | 9.3 s | 5,259 |
| 7e75931, beside 300 other peers | 40 | 2.4 s | 35 s | 5,259 |
| 10a503b, likewise | 200 | 0.3 s | 15 s | 5,195 |
| 10a503b | 40 | 0.2 s | 4.8 s | 5,387 |

## What gave way

A client moves only to a root that is proved to extend its own. But a peer that joined by a landmark has no older headers,
and so cannot make that proof, and after a month every peer may be such a one. At first a client that skipped ahead believed a
peer that said it had none, and went on the word of over half of the stake. One liar could so switch the check off.

Since 7d7b018 the client makes the proof itself. It needs one old header for each doubling of the gap, and the archive has them
all. It need not trust the member that names the archivists, since the proof is checked at the end. We could have believed the
closing root that the new registry lists for the client's old epoch, which is one question, but that is again the new log's own
word. The price is an epoch's contents for each header: about 10 MB after a month, by arithmetic. The test runs the same keys
twice, so that both logs have good landmarks. A peer [now does the same](../bugs/membership/untied-leap.md).

A landmark alone is [no longer believed](../bugs/membership/forged-landmark.md). But someone with a quorum of the first pool's keys can forge a log that is too young
to need one, and a newcomer who has only genesis and hears no honest peer cannot tell. A rule by the clock would also refuse
a federation that had really stood still. The invitation's pin is the answer to that.

## Replacing every founder

`scripts/churn 300 100 --liars 10 --churn 1000 --epoch-blocks 20` replaces 300 peers at 200 times the real rate, under 100
bookings a second. We ran it in the test profile on 32 cores that others were using too, with a load average of 300 to 600.

The first run failed with 36 founders left. Its 37,630 operations had no violation, but 422 were refused as overload. The log
stood still for 85 s as one epoch opened, which left 1,274 undecided. We did not find out why, and it went on by itself. Then a
new client could not connect: it gave its contacts 3 s, and spent the rest of its minute on the founders' pool, where only a
liar was left. A client now goes on asking its contacts until the pool that it knows has changed. The stall also showed that
`dev` gave up on a revocation that was slow, and so left a dead peer in the draw.

The second run, with the same command, replaced all 300 in 435 s. Of 45,809 operations none failed or stayed undecided, every
key read back, and `check` found no violation. The p99 of each half minute was between 6 and 41 s on that machine. Links had also
been changed between the runs, to spend less on handshakes when starved, so we cannot say which change ended the stall. This run
was made before the archive existed.

With the archive, and an `audit` at the end, the same command ran in a release build at 9d0255b with the allocator of d734eed.
It replaced all 300 in 414 s. `check` found no violation in 54,033 operations, every key read back, and `audit` passed from
block 1 to 1,299. The p99 of each half minute was 1.3 to 2.9 s, but in one 16 operations failed, having written nothing. The
script kept no reason for that, and now prints them. The stall of 85 s did not come back, and is still unexplained.

A second run, at e086653, passed too: 49,884 operations of which none failed, and `audit` to block 1,394. The log never stood
still, but the last of its twelve loads took 50 s longer than the others, outside its timed part. We think that its new client
was slow to find the pool, when 22 founders were left. By reading, we found one way for that: a contact that answered with an old
header was asked again every second, and no other was. Each try now begins with another. That has no test, and may not be the cause:
before the change, 2,947 new clients among 30 churning peers each took under 2 s.

A third run, at 7d43d21, **failed** at its read-back: 510 of 4,820 reads were refused as overload. Started again, the federation gave every key, and
`check` and `audit` passed. The machine's load was over 200, and those reads take most of a core. But the client made it worse. It guessed
that each shard's founders were still its keepers, so every waiting read dialled 20 dead peers in turn. It now guesses so only while most gatherers
are founders, and fetches a shard's first list once for all who wait (b754483). On that federation, with priority, the reads' p99 was 367, 598 and 1,270 ms
before, and 209, 289 and 455 after. Without priority, one of two runs before had 1,724 refusals, and neither after had any. This has no test of its own.

The fourth, with that change, replaced all 300 in 424 s. None of 49,884 operations failed, every key read back, and `audit` passed from block 1
to 772. In the last two runs the slowest booking took 13 and 14 s, each while the machine had several times more work than cores, and otherwise at most
10 s. **The stall of 85 s has not come back in five runs, and we still do not know its cause.** Its logs were not kept.

Two more passed, with every key read back and an audit from block 1. The machine's load was 100 to 280.

| commit | all replaced in | operations | failed | slowest booking | blocks audited |
| --- | --- | --- | --- | --- | --- |
| 7e75931 | 437 s | 41,644 | 47, refused as overload in the first minute | 51 s | 667 |
| 10a503b | 399 s | 49,884 | none | 8.7 s | 760 |

In three of the first's ten loads, reads were up to 11, 30 and 34 s stale. A separate federation of four peers, on the same machine over the same minutes, had reads 26 s stale and a booking that took as long.
Builds were running at a higher priority, so we take these for the machine's stalls, and that may be what the one of 85 s was. That is not proved, since a run that passes keeps no logs.
The booking of 51 s came while the log was moving, and we do not know why. For the second run we kept the logs, and timed a little work and a sync each second. Those stalled once, for 3.6 s.
