# The gateway and the command line

## The problem

Programs in any language, and people at a terminal, need verified answers. A client's certified height must never go
back, and a write whose answer is lost must never look like one that failed.

## The commands go through the gateway

The other way was a client inside each command. It would work while the broker's own peer is down. But every command
would shake hands and catch up on the log first, and `status` would still need the peer. Through the gateway there is one
client with one height on disk, and `--json` prints the same types that the OpenAPI document is made from. The price is
that a broker with no peer cannot use the commands, and needs the library. Only this way was built.

## The client starts with the first request

A test federation runs 1,000 gateways and uses a few. Measured once, on a peer of 16, with a release build on a busy Intel
Xeon (Emerald Rapids) VM: a read and a booking took it from 23.2 MB and 20 sockets to 24.7 MB and 23. The first `get`
took 40 ms and the next two 21 and 17, each with the start of its own process. So laziness saves little at this size.

## A write is answered with 200, whatever became of it

409 for "taken" and 504 for "undecided" would be more usual. But HTTP libraries throw away the body of an error, and
proxies and retry loops repeat a 5xx, which is just what must not follow "undecided". So a status other than 200 always
means that nothing changed, and `result` says the rest. Exit codes keep the same three apart. At first `outcome` gave 1 both
for "proved not saved" and for "the peer is down", which would have let a script book twice. Proof gives 3 since 3d28e3b.

## `Idempotency-Key` lives in the log

A table in the gateway would be lost with its disk, and unknown to the broker's other peers. The client writes a marker
row in the same transaction instead, so a repeat through any peer finds the first result. A repeat gives the height,
place and root, but not the transaction's id, which cannot be inside the transaction that it is the hash of.

## "Displaced" is worked out from the watch

The gateway notes which watched rows were its broker's at the starting height, and tells when another broker's write
replaces one. Keepers answer only for the last 64 heights. A watch that resumes from further back still gets every change,
and a notice that it will not hear of bookings made before it.

## Who the log waits for

`status` names the round's members whose votes this peer lacks. A test that restarted a peer and then killed two others
sometimes never saw the two names that it expected: the restarted peer listed itself too, with no reason given (three
times in ten by hand). It was right not to vote, and now says why.
