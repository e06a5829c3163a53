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

Measured by `cargo run -p harborline-protocol --example registry`, on a real ledger with no network, and 1,000
brokers. The total is the worst case: the route, three rosters with a header each, and one shard's keepers.

| epochs | peers | route and leaf | roster | header | keepers | total bytes |
| --- | --- | --- | --- | --- | --- | --- |
| 12 | 1,000 | 666 | 102,318 | 569 | 9,721 | 319,048 |
| 108 | 1,000 | 730 | 104,412 | 633 | 9,721 | 325,586 |
| 1,008 | 1,000 | 794 | 102,312 | 697 | 9,721 | 319,542 |
| 10,008 | 1,000 | 794 | 100,822 | 697 | 9,721 | 315,072 |
| 12 | 5,000 | 666 | 139,357 | 569 | 10,065 | 430,509 |
| 12 | 20,000 | 666 | 149,404 | 569 | 11,657 | 462,242 |

Rosters are nearly all of it, and stop growing at 1,000 members. Names and addresses here take about 15 bytes together:
another 20 bytes a member would pass 512 KB in the worst case, and landmarks would then have to be one epoch apart. The
number of keys bears only on the read's own proof, which [state-proofs](state-proofs.md) measures. A peer's gateway is a
client, and fetches the same again, from its own peer first. The metric counts the peer's.

On real processes, four peers had one shard of 2 million keys and 200 bookings a second, at height 158 with epochs of 20 blocks.
From the start of `dev add`, the newcomer made its first verified read in 1.2 s, and served the shard in 19 s, on 10,826 bytes of
proofs. That is one run, in the test profile, on a machine with ten times as much work as cores.

## What gave way

A client moves only to a root that is proved to extend its own. But a peer that joined by a landmark has no older headers,
and so cannot make that proof, and after a month every peer may be such a one. A client that skips ahead still asks for the
proof, and refuses a wrong one. If the peer says that it has none, the client goes on the word of over half of the stake
that its own header names.

Retired voting keys cannot sign a landmark. But someone with a quorum of the first pool's keys can forge a log that is too young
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
