# A disk that stalled, and a run that was not oversold

Two parts of the outside check failed on dd16e7e4, with seed 4948.

## Three receipts were refused as stale

In `freight-liars`, a minute after the last fault, 3 of 127 receipts ended with "the peers that answered may be stale, at height 879". Either the log had stopped, or the two liars had held a client on an old header.

The log had stopped, from 11:25:20.9 to about 11:25:29. A command waits for 5 s there.

| suspect | what the peers' logs show |
| --- | --- |
| Liars fed one client an old header | No. All 16 peers, the liars too, said that they were stuck at 879 |
| Lying leaders spoiled rounds | No. Honest seats would have voted to skip those, but each peer had heard only from its own 12 or 13 seats |
| The peers had no processor time | No. Thirteen wrote their warnings, due at 5 s, within 2 ms of each other |
| The disk, which all of them shared with many builds, had stopped syncing | Yes. Four gateways could not sync their header files for 5 s, and said "the disk does not answer". A seat syncs each vote before it sends it |

To test that, four peers of the same program ran with no liar, and with a preloaded library that held `fsync` and `fdatasync` for 8.5 s.
Each logged that it had heard only from its own seats, and a receipt failed in the same words. The next receipt took 0.3 s once the syncs went through.
No counters of the disk were kept from the failed run, so whose writes held it up is not known.

To refuse is what the fourth promise asks for, so neither the program nor the check was changed. A run that is to count needs a disk that no build shares.

## "A run was oversold"

In `freight-upgrade`, a run of 14 pallets had 14 sold. Version 1 had shrunk it around its bookings, and left it with positions 1 to 12, 14 and 17. After the switch, a client took the lowest free lanes, which the checker calls positions 13 and 14.
The checker held every booking to the old list. That list was only version 1's way to store a count: no answer shows a position, and version 2 reads only the list's length.

The rule was wrong, and its replacement keeps the count, and holds version 1's bookings to the list. It also holds version 2's bookings to the lowest lanes that earlier bookings leave, which nothing checked before.
A newly planted claim beyond a run's size shows that it can fail, with and without an upgrade.
