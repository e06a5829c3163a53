# Repeated requests that got wrong answers

All were seen on real peers.

| what happened | cause | now |
| --- | --- | --- |
| A saved booking, sent again with `m` for `M`, was told to use a new key | the raw text was digested | the parsed request is digested. Version 1's markers are still matched by the raw text |
| That refusal said "Not saved" of a request that was | a marker's digest does not show whether a result or a refusal follows | the marker's block says whether its transaction wrote anything. If the block cannot be had, the answer is "may have been saved" |
| A retry with no key booked a second door | each call drew an id | an identical standing appointment is found in the page |
| A repeat said "Booked" of a door that a rival held by then | only the first answer was replayed | the answer also has `current`, and its message starts with that |
| A `PUT` undid a colleague's closure | a whole plan replaced whatever was there | it is refused unless it names a version, and the command sends only changes |

## Retries with no key

Searching the page misses a first call that is still on its way. Guarding all of the broker's rows in the page would make its different bookings conflict with each other.
So the id of a request with no key is a keyed hash of the request and a counter, and only identical requests conflict, on their record.

## Changing a plan from the command line

The plan was to have the command read the plan, merge its flags, and name the version that it read. A repeat under a request key would then read a later version, and be a different request.
So the gateway merges, inside the transaction, behind `PATCH`.

## A thief's guesses after `rekey`

Each request key was looked up under every earlier sealing key, so a keeper could tell a thief the names asked for. Listing only the marker's own folder would still give away 8 bits of each guess.
All 256 folders are now listed once for each announcement, deleted markers included, and 16 bytes are kept for each. The listing fetches the values too, which a broker with millions of markers will feel.

Reading the marker together with the announcement leaks too: a program that has yet to hear of the `rekey` asks for the old name once. So the announcement is read first, which costs one round trip to a keeper.
