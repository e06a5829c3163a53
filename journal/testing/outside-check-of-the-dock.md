# The outside check of a large pool and of the dock's work

Leaders now keep their terms across epochs, blocks are decided on several cores, a booking reads in one round, admission has a new rule, and owners rule on visitors.
The outside check had never had a pool of over 64 members, and made no hold, trip, ruling or bar. It now has `freight-large-pool`, `dock` and `dock-liars`, and P143 to P165.

The dock's checker was written from the documents, but after reading the source of rulings, bars and the claims' rows. The first two findings began as suspicions from that reading.

## The runs

A is a release build from shortly before 61cbb0dd, B a later one, of c8e7cd77 at the latest, and C of 086836c4 at the latest. Their exact commits were not noted. Up to four runs shared eight cores, on a machine whose load was 30 to 350.

| part | build | seed | calls | writes confirmed | faults | result |
| --- | --- | --- | --- | --- | --- | --- |
| `keys-4` | A | 6212 | 16,078 | 6,168 | 11 | passed |
| `freight-liars` | A | 6211 | 11,332 | 3,274 | 17 | passed. A second flood did not begin, since `bench` got no answer |
| `freight-large-pool` | A | 6213 | 16,981 | 5,300 | 17 | passed |
| `freight-upgrade-liars` | A | 6211 | 14,916 | 3,333 | 17 | failed: a stall |
| the same | B | 6211 | 21,634 | 5,306 | 23 | failed: 129 false alarms |
| the same | B | 6220 | 18,569 | 5,862 | 27 | passed |
| `--dock`, 4 peers | A | 6214 | 833 | 282 | 5 | findings 2 and 3 |
| `dock` | A | 6215 | 8,501 | 2,361 | 12 | findings 1 to 4 |
| `dock-liars` | B | 6216 | 19,462 | 4,595 | 22 | findings 2 to 4 |
| `--dock`, 4 peers: the self-test's record | B | 6218 | 1,710 | 523 | 5 | findings 2 to 4 |
| `--dock --large-pool`, with liars | B | 6219 | 16,889 | 3,339 | 15 | findings 1 to 4 |
| `freight-large-pool` | C | 6221 | 17,969 | 5,417 | 14 | passed |
| `freight-short` | C | 6222 | 839 | 316 | 3 | passed |
| `dock` | C | 6222 | 5,795 | 1,534 | 11 | findings 2 to 5 |

No run found a door or a pallet that went twice, a lost booking, half a trip, a broker over its limit, or a hold that outlived its time. In the large pool a member's metrics showed shreds. Nothing measured whether a keeper rested or a leader had no seat.

## What was found

1. **A bulk eviction took trucks that had just been marked**, once a completed one (P145). It reads the appointments before its transaction, and guards nothing. `arrived_and_swept.py` showed it in 7 races of 12.
2. **A bar, or its lifting, took effect twice under one request key** (P28). The action and the key's marker are two transactions. In `lifting_twice.py` a gateway dies between them, and the repeat lifts a later bar.
   In seed 6215, a confirmed bar was repeated at a gateway that was cut off, and committed again after the owner had lifted it. With no fault at all, a repeat gives another height than the first answer (P29), which is all that the other runs saw.
3. **An owner's eviction of its own appointment was missing from its list and its calendar** (P143). The list skips claims that their holder released, and the owner signs as the holder. The case is `own_eviction_unlisted.py`.
4. **After a bulk eviction, a confirmed hold's earlier revisions lost their `lapses_at`**, in histories and webhooks.
5. **A facility's day at height 381 showed a load that was edited at 382** (P11), once. `edited_loads` takes a second snapshot.

The three cases still fail on C.

## After an overload

`refused_after_overload.py` failed on A and B, and passed its one run on C with no second to spare. It allows refusals for 5 s after the overload has ended. It asks for six cores and never had them to itself, so these are not the system's figures.

| build | the machine's load | refusals after the end | slowest call |
| --- | --- | --- | --- |
| A, beside 100 other peers | 230 | all 25 s | 90 s |
| B | 140 | 13 s | 17 s |
| B | 200 | 7 s | 18 s |
| 7ef6f398 | 155 | all 25 s | 54 s |
| C | 30 | 5 s | 19 s |

Freight met floods and stampedes between its other faults, but no peer was struck during a flood.

## What was wrong with the check

**The stall.** After `kill-all` on 882db9df, almost no peer heard from any other for three minutes, the last of them on the new program. Those links pass through the recorder's forwarders, which search every peer's descriptors for each caller, even one that has given up.
They now skip such a caller. That this was the cause is a guess: the stall spanned both programs, and did not come back on the same seed. The large pool has a firewall in place of forwarders.

**The false alarms.** On 882db9df, among liars, block 155 was dated 8.5 s ahead, and the next blocks could be dated no earlier. The checker took a date for the time of writing, so cancellations seemed to be confirmed before they were made.
It now takes the moment at which a caller was first told of that height, if that is up to 10 s earlier. That record then has no violation, and the older self-tests still catch 69 of 69 and 7 of 7.

**A hole that a planted fault showed.** Any end of an appointment was explained by a request to cancel it, even an eviction. Only a cancellation is now. The dock's self-test catches 38 of 38.

**A false alarm in seed 6222.** A hold of 2 s took 4 s to reach the log, and was denied, as claims.md says. The checker now accepts that where the blocks' dates allow it.

The checker accepts two answers on which the documents are silent: a rival's view of a day shows a marked appointment as `booked`, and a lapsed hold gets no receipt.
