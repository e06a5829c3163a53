# A gateway for an office

## The problem

The gateway was on loopback only, so no phone could use it, and its one token did everything, so whatever scraped metrics could book. In 34 s
without a quorum nothing was logged, `/v1/health` gave 200, and no metric moved. A broker's own systems could learn of a change only by holding a stream open.

## Tokens

Scopes are a ladder, since no use was found for a token that books and cannot read. A route's scope follows from its method, so a new
route is never open to a lesser token by omission. Editing a facility needs only `book`: a raw transaction could do the same, so a higher scope there
would only seem to protect it.

The command line manages tokens through the gateway, and does not write the file itself. One writer needs no lock between processes and no polling, and a revocation can end that
token's open streams before it is confirmed.

## Webhooks keep no queue

| option | why or why not |
| --- | --- |
| Post when this gateway makes a change | It misses what the broker's other peers and programs do, and loses a change if the peer dies just after the commit |
| Copy changes into an outbox on disk | A second store to bound, sync and lose, of what the log already holds |
| Store one height for each webhook, and watch the broker's appointments from there | Chosen. The watch is proved complete, and rebuilds old blocks if the keepers no longer reach back |

The height is stored after the receiver has taken a whole batch, so a crash repeats changes and never skips one. The test kills the sender while its receiver
is refusing, lets 80 blocks pass and removes the peer's `data`. Every change then arrives in order, and the Standard Webhooks library checks each signature. The price is
that one change which a receiver always refuses holds up the rest, and that a peer which was down for days rebuilds every block since. That time has not been measured.

## The calendar

A calendar program cannot send a header, so this one path takes a token in its query, and only one that cannot write. The feed's 68 days are
read at one height. Read one after another, they could show a moved appointment twice or not at all, and some calendars would keep that for a day.

## Stalls

One function turns the peer's status into a fault, and the log, `/v1/health` and `harborline_healthy` all use it. A peer that is copying its shards is healthy,
since it books through other keepers. The task that logs a stall sleeps until the newest block could be 5 s old, so an idle peer wakes for it about every 4 s.
