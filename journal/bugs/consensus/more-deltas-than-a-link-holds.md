# A member that lacked over 16 MiB of deltas could not fetch them

## How it showed

Under heavy load one peer of four was away for 40 blocks, and came back as another went. Three were up, no one lied, and nothing was saved.

## The cause

A member uses a delta only once it has traced its way back to it from a notarized block, so it needs the *newest* first. It was sent all
that it lacked at once, oldest first. A link holds 16 MiB and drops the rest, which was the newest. It then asked for the same again.

## The fix

An answer starts with the newest delta, and ends after 64 of them or 8 MiB. Whatever is cut off, by that or by the link, is what the next
question asks for. [A long chain that is only notarized](long-notarized-chain.md) has the asker's side, and the other bounds.

A member that is over 8 MiB behind now needs a question for each 8 MiB, and those are 0.3 to 1.2 s apart. One that lacks a block or two sees no change.

## What was tried against it

The same outage on a slow link, and long enough to need a snapshot, [stopped the log](snapshot-on-a-slow-link.md). That is fixed too.

## Tests

`sim`: `the_log_resumes_when_a_peer_comes_back_to_more_deltas_than_a_link_holds`, which stood still for all of its 300 s before.
