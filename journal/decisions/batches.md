# Getting transactions to the seats

This path is gone. [payload](payload.md) has the one that replaced it.

## The problem

At the peak a block is about 2 MB, and 200 seats need it. Through a leader that is 400 MB from one laptop, five times a
second. The design had every seat gather and send to every other. But in the prototypes a message costs 170 µs on a small
VM, as much as 26 KB of bytes, and 40,000 batches a block is 34 cores at any load at all.

## As many gatherers as the load needs

Any member of the pool may gather, and clients choose the first few in the roster: four when the load is light, and one
for about every 24 KB in a block as it grows. The header carries the moving average, so clients agree without being told.

Gatherers need not be on duty. A client therefore keeps one link for a whole epoch, and not a new one each round.

## Batches belong to no round

If a batch were addressed to a round, each skipped round would waste all of its batches. A batch instead lives for 12
blocks, its gatherer remembers who has been sent it, and each new committee is topped up with only what it lacks. In a
small federation, where the same peers sit every round, that is nothing.

A block marks its batches in the window as it marks ids, so "has this been taken?" needs no structure of its own.

## The leader is told what to wait for

A leader that proposes as soon as one batch has its quorum leaves the slower gatherers for the next block, and that is
200 ms on the p99. A fixed wait is too long on a LAN and too short across a country. So a gatherer that has work sends the
leader a promise early in the round, and a last one, naming its batches, when it cuts. The leader proposes when all
promises are kept. A liar can promise and not deliver, so once half have delivered, the rest get as long again and no more.

Everyone cuts at the same moment without being told: 200 ms after the time in the parent's header. When a round takes
longer than that to start, the next round's batches go out while this one is still voting.
