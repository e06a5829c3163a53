# One order of events for a stop

**The problem.** A stop that matches writes nothing, so it conflicts with nothing. A transaction that an earlier request had left undecided could commit after the next request had said "in step" ([the bug](../bugs/freight/overtaken-by-an-earlier-sync.md)).
[stops.md](../../docs/reference/stops.md#requests-that-overlap-or-are-undecided) describes what was built. The options were weighed by reading, and only the chosen one was built.

## Settling a transaction that is in flight

| option | why or why not |
| --- | --- |
| wait for its fate | one that was lost on its way is decided only when its window closes, 64 blocks later. After a restart there is no ticket to wait for |
| every request writes its stop's row | an unchanged export of 5,000 rows would write 5,000 rows every few minutes |
| write the stop's row only when in doubt | exact, and disturbs no other stop. But a Python program that starts, syncs and exits is always in doubt, and would write every row on every run |
| one key that every stop's transaction reads | one write settles everything. But it aborts all stops' transactions in flight, so a caller that keeps hanging up could starve the others |
| that key in 256 parts | a part must be named by the present sealing key, or it leaks eight bits of a load's name. After a restart under load, each part would be written in each block |
| the stop's row for up to 16 stops, and the one key for more | chosen |

A fence is a transaction of its own. Folding it into the request's transaction would save a block, but a refusal sends none, and a move does not write the stop's row, so the fence would not conflict with a move that had just committed.

The first design counted 64 blocks from a restart. Counting needs a fresh height and saves little: a handle now stays in doubt until it has fenced all stops once, which is at most 17 small transactions in its life.

## Requests that are still running

Ending the earlier of two calls would refuse one of two that overlap, where release 0.3.0 answers both. So calls queue. A sheet can run for minutes, so it holds a stop only while it writes that stop, and gives it up to any later request.

The first version let a sheet skip its turn where it had been overtaken. A separate test killed the later sheet before that had fenced anything, and the one between then said `already` of stops that the first went on to cancel. A sheet now takes every turn, and only writes less.

## Changes by id

The same test cancelled a stop's appointment by its id in a stall, and that overtook the next sync. Such a change does not know its stop, and to read the stop's row would cost every cancellation a proof of freshness. So it reads a key of its appointment's, and the key of all stops.
To put every stop in doubt after an undecided change would be simpler, but callers that hang up could then bring on a fence of all stops in each block. The next request for any stop fences just the appointments that were left.

A single stop at first waited only for running changes of the appointment in its row. A separate test then had a stop with no row adopt an appointment whose cancellation was running, and 3 to 6 of 60 stops lost their doors. While a change by id runs, a stop is now rehearsed, and waits for all such changes if it would adopt. A sheet always waits for them.

## What it costs

Each stop's transaction names one more key, and each move, edit, confirmation or cancellation by id two. A request that follows an undecided one, and each of a program's first requests, takes one block more. An ordinary booking is not touched.

## What is left

A request takes its place when it reaches the freight handle. After a start, requests first wait for the check of their token and for the handle to open, and wake in any order. The place would have to be taken where the gateway admits a request, and be carried to the handle. That has not been tried.

An owner's rulings and moves take no turn, so where a firm books at its own facility, its undecided eviction can commit after a later sync. A separate test showed that in a stall. They would have to be sent as a holder's changes by id are, which has not been tried.

A library's repeat of a sheet comes as a new request. To keep its place, the gateway would have to remember it by its key, and remember which stops have been asked for since. That has not been tried either.

A transaction that release 0.3.0 sent just before its gateway was upgraded does not read the new keys. Within its 64 blocks, a stop's is fenced only by a request for up to 16 stops, and a change by id is not.
