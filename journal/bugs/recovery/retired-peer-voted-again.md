# A peer that had given its salvage could vote again

## How it showed

A peer was retired only while its salvage lay in its folder. Moving that file to send it was enough for the peer to start again, and
its error told the operator to remove the file to go back.

The salvage stays valid, and vouches that its seats voted no further. So once the log has gone on, a rival can hand the old salvages to
a drafter whose own peer slept. Nothing in them shows what was confirmed since, and the draft names no loss. Only peers that saw those blocks certified would refuse it.

## The fix

A peer retires for good. Its `retired-` folder is made before its salvage is written, and it does not run in a federation for which it has one.
A salvage that was moved is made again from the same data. The test is `a_peer_whose_salvage_is_taken_from_its_folder_stays_retired`.

## What it costs

There is no way back. If peers with 67 seats retire, the log stays stopped until brokers with over two-thirds of the stake sign a recovery.

## Turned down

Numbering a peer's salvages does not help a drafter that never saw the later one. Nor does a name for each attempt, which the rival would propose.
A salvage that expires would rest safety on clocks.

## What is left

A folder that is restored from a backup does not know that its peer has retired. It has no journal, so it does not vote in a log that is stuck without it.
Nor is it [told that it never voted](../consensus/never-voted.md) in the new federation.
