# Wrong answers from a sound log

Using the program as a broker would, with two gateways, a wiped disk and a restore, gave wrong answers although every block was right.
Each mending below has a test that failed on 28f5b08. Nothing here was timed.

## A move that kept both slots

A broker booked `a` through one gateway, and moved it to `b` through another that was a block behind. The move saw `a` absent, so it
deleted nothing and did not name `a`, and it committed. The seats were right: the client had decided by `Tx::stored`, which gave a
fetched value and named no read. A false "skipped" and a false "taken" under a request key had the same cause, and were stored for good.

To add the missing `check` calls would have left the next caller free to forget one. So `stored` is gone, fetched rows are private to
`tx.rs`, and each method that tells anything of a row names its key. `Tx::choice` names a free key in that choice alone, or one lost race would
abort a whole offer. It names an occupied key in the common part, so a booking runs again if a slot that it passed over is freed meanwhile.
`add` and `transact` read by `get`, and were right already.

Naming is of no use if nothing is sent. For an answer that writes nothing, we weighed:

| option | |
| --- | --- |
| Ask for the newest header first | No peer can prove that a header is the newest |
| Certify every answer | Each loser of a race pays a second transaction and a block, and "taken" becomes "undecided" in a stall |
| **Certify the two that tell a broker what it holds** | "Skipped" and "yours already" are rare, and a stale one loses a slot or a truck. A stale "taken" was true a moment ago, and costs a second choice |

A trace defines `book` and `release` without these, so `bench` asks for that meaning with `Request::literal`.

## One's own booking

A retry was told "acme has it, choose another", and with a fallback it booked the fallback. A booking whose keys the broker holds with the same value, and
whose other writes stand too, is now answered as a repeat. Two loads that a broker gives the same text are therefore one booking.

The console moved 08:00-09:30 to 08:30 by writing only the half hour that it gained, so the first key's receipt proved the old booking. A move may
now overlap what it leaves, and writes all of the new time in one transaction.

## A gateway that forgot

Its height was kept in `data`, and went with it. A rolled-back disk cannot be told from a good one, so the rule is for every start.

| option | |
| --- | --- |
| Keep the height outside `data` | A restored machine rolls that back too |
| Ask a quorum for its tip | Seats may have voted for a block whose certificate only the collector and the client have seen |
| Wait for a block dated after the start | A leader may date one 10 s ahead, so every start would have to wait 10 s |
| **That, or a receipt for a new, empty transaction** | The receipt needs no clock, and takes one block. The date spares a gateway that is first used much later, perhaps in a stall |

The price is that a peer which restarts during a stall serves no read until the log moves. `status` and `health` still answer, since they are how one finds out why.

## A restore that went by number

A row holds its broker's number, and `found` numbers brokers in order of name. A snapshot now proves its table of brokers, and an import goes by name, as
keys under `@name/` do. Root keys alone would not do, since a firm may come back with a new one. So a changed key is a warning, and an old key under a new name is refused.

## Relatives

- The ticket of a refused booking said "Saved", since the transaction that stored the refusal had committed. `outcome` now looks at what it wrote.
- A gateway's bookings could read below the height that its `status` had shown.
- `found`, `recover draft` and `resolution propose` wrote over any file, as `receipt` and `export` did.
- Every route ignored unknown parameters. They are now held against the OpenAPI document in one place. A folder's `after` could be any folder's key.
- An imported line could give a row to no broker at all, or put it in a namespace that no one may write.

## Why the tests missed these

- **One client for each broker.** In `bench`, `torture` and the simulation, a booking is moved by the client that made it, which cannot be behind it.
- **The checker shared the blind spot.** It asks that a transaction name what it *deletes*, and holds each answer against what was read, at whatever height.
- **Load never went through a gateway.** The runbook's test waited for the wiped peer to serve before it asked anything.
- **The restore's test had the same brokers in the same order**, where a number and a name agree.
- **Tests asked what their code had been written to answer.** None retried without a request key, named a file that existed, or gave a parameter that a route lacks.

## "Not saved" from a gateway that was cut off

Two runs on 53c3a93, written from the documents alone, put 48 peers on 12 machines through 16 faults each under 1,500 writes a second: power lost by every machine and by a quarter, partitions, a pause, an old disk and an empty one.
No confirmed booking was lost, no slot had two owners, and bookings resumed within 5 s of a restart of all.

Each run had one wrong answer. A transaction was saved, and sent again under its request key through a gateway that had been cut off two seconds before. That gateway could not fetch the header of the height that the transaction named,
and said "Not saved: the log has not reached height 315". A caller who had lost the first answer would have made its transfer twice. Both automatic checkers missed it, since they compared only repeats that succeeded.

No peer's word can show that a height does not exist. But blocks are dated at least 200 ms apart, so time can. A height is now called wrong only if the log has had no time to reach it, and otherwise the answer is that the peers are stale,
which tells the caller to try again (5cb0f38).

**That was not enough.** The same run, repeated, met the same case, and the gateway called "stale" `failed`, which also promises that nothing will be saved. The gateway now answers `unknown` to any keyed write that ends
because no peer gave a good answer. The library's errors, the freight routes and refusals for overload still speak only of the one call.
