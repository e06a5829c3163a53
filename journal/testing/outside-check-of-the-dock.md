# The outside check of a large pool and of the dock's work

Leaders now keep their terms across epochs, blocks are decided on several cores, a booking reads in one round, admission has a new rule, and owners rule on visitors.
The outside check had never had a pool of over 64 members, and made no hold, trip, ruling or bar. It now has `freight-large-pool`, `dock` and `dock-liars`, and P143 to P165.

The dock's checker was written from the documents, but after reading the source of rulings, bars and the claims' rows. The first two findings began as suspicions from that reading.

## The runs

Each program is a release build. Up to four runs shared eight cores, or from d48cbe78 on three shared twelve, on a machine whose load was 18 to 350.

| part | build | seed | calls | writes confirmed | faults | result |
| --- | --- | --- | --- | --- | --- | --- |
| `keys-4` | e2eba3af | 6212 | 16,078 | 6,168 | 11 | passed |
| `freight-liars` | e2eba3af | 6211 | 11,332 | 3,274 | 17 | passed. A second flood did not begin, since `bench` got no answer |
| `freight-large-pool` | e2eba3af | 6213 | 16,981 | 5,300 | 17 | passed |
| `freight-upgrade-liars` | e2eba3af | 6211 | 14,916 | 3,333 | 17 | failed: a stall |
| the same | 61cbb0dd | 6211 | 21,634 | 5,306 | 23 | failed: 129 false alarms |
| the same | 61cbb0dd | 6220 | 18,569 | 5,862 | 27 | passed |
| `--dock`, 4 peers | e2eba3af | 6214 | 833 | 282 | 5 | findings 2 and 3 |
| `dock` | e2eba3af | 6215 | 8,501 | 2,361 | 12 | findings 1 to 4 |
| `dock-liars` | 61cbb0dd | 6216 | 19,462 | 4,595 | 22 | findings 2 to 4 |
| `--dock`, 4 peers: the self-test's record | 61cbb0dd | 6218 | 1,710 | 523 | 5 | findings 2 to 4 |
| `--dock --large-pool`, with liars | 61cbb0dd | 6219 | 16,889 | 3,339 | 15 | findings 1 to 4 |
| `freight-large-pool` | 8c08db7e | 6221 | 17,969 | 5,417 | 14 | passed |
| `freight-short` | 8c08db7e | 6222 | 839 | 316 | 3 | passed |
| `dock` | 8c08db7e | 6222 | 5,795 | 1,534 | 11 | findings 2 to 5 |
| `dock` | d48cbe78 | 7301 | 9,762 | 2,739 | 12 | finding 4, and 17 false alarms |
| `dock-liars` | d48cbe78 | 7303 | 18,385 | 4,133 | 20 | findings 4 to 6, and 48 false alarms |
| `freight-upgrade-liars` | d48cbe78 | 6211 | 20,130 | 6,447 | 28 | passed |
| the same | d48cbe78 | 7305 | 18,933 | 5,357 | 25 | passed |
| `keys-16` | d48cbe78 | 7302 | 48,960 | 8,300 | 30 | passed |
| `freight-large-pool` | d48cbe78 | 7304 | 22,185 | 7,649 | 20 | passed |
| `old-disks` | d48cbe78 | 7306 | 3,991 | 1,024 | 3 | passed |
| `torture-churn` | d48cbe78 | 7307 | 63,466 | 58,199 | 44 | passed |
| `freight-16` | d48cbe78 | 7308 | 15,276 | 5,930 | 19 | passed |
| `recovery` | d48cbe78 | 7309 | 3,492 | 1,253 | 4 | passed |
| `power-cuts-4` | d48cbe78 | 7310 | 42,259 | 39,510 | | passed |
| `old-cheats` | d48cbe78 | | | | | passed |
| `dock` | e71b7d86 | 7320 | 11,141 | 3,209 | 12 | finding 7 |
| `dock-liars` | e71b7d86 | 7321 | 18,903 | 4,701 | 20 | passed |

No run found a door or a pallet that went twice, a lost booking, half a trip, a broker over its limit, or a hold that outlived its time. In the large pool a member's metrics showed shreds. Nothing measured whether a keeper rested or a leader had no seat.

## What was found

1. **A bulk eviction took trucks that had just been marked**, once a completed one (P145). It reads the appointments before its transaction, and guards nothing. `arrived_and_swept.py` showed it in 7 races of 12.
2. **A bar, or its lifting, took effect twice under one request key** (P28). The action and the key's marker are two transactions. In `lifting_twice.py` a gateway dies between them, and the repeat lifts a later bar.
   In seed 6215, a confirmed bar was repeated at a gateway that was cut off, and committed again after the owner had lifted it. With no fault at all, a repeat gives another height than the first answer (P29), which is all that the other runs saw.
3. **An owner's eviction of its own appointment was missing from its list and its calendar** (P143). The list skips claims that their holder released, and the owner signs as the holder. The case is `own_eviction_unlisted.py`.
4. **After a bulk eviction, a confirmed hold's earlier revisions lost their `lapses_at`**, in histories and webhooks.
5. **A facility's day at height 381 showed a load that was edited at 382** (P11), once. `edited_loads` takes a second snapshot.
6. **An edit of a hold's load was saved after the hold had lapsed**, twice in seed 7303. The caller was told "Edited", and the history gained a revision in the state `lapsed`. Unlike a confirmation or a move, `decide_load` sets no deadline.
7. **An owner's ruling on a hold was answered "denied", since "the hold has lapsed"**, once in seed 7320. The checker allows a ruling only 403 or 409, and a late confirmation gets 409. Neither the product nor the checker has been changed for it.

The three cases fail on 8c08db7e, and pass on d48cbe78. That build lacks b0d30d36 and 4bb6e54d, the fixes for findings 4 and 5. Build e71b7d86 has both, and none for finding 6.

## After an overload

`refused_after_overload.py` failed on e2eba3af and 61cbb0dd, and passed its one run on 8c08db7e with no second to spare. It allows refusals for 5 s after the overload has ended. It asks for six cores and never had them to itself, so these are not the system's figures.

| build | the machine's load | refusals after the end | slowest call |
| --- | --- | --- | --- |
| e2eba3af, beside 100 other peers | 230 | all 25 s | 90 s |
| 61cbb0dd | 140 | 13 s | 17 s |
| 61cbb0dd | 200 | 7 s | 18 s |
| 7ef6f398 | 155 | all 25 s | 54 s |
| 8c08db7e | 30 | 5 s | 19 s |

Freight met floods and stampedes between its other faults, but no peer was struck during a flood.

## What was wrong with the check

**The stall.** After `kill-all` on 882db9df, almost no peer heard from any other for three minutes, the last of them on the new program. Those links pass through the recorder's forwarders, which search every peer's descriptors for each caller, even one that has given up.
They now skip such a caller. That this was the cause is a guess: the stall spanned both programs, and did not come back on the same seed. The large pool has a firewall in place of forwarders.

**The false alarms.** On 882db9df, among liars, block 155 was dated 8.5 s ahead, and the next blocks could be dated no earlier. The checker took a date for the time of writing, so cancellations seemed to be confirmed before they were made.
It now takes the moment at which a caller was first told of that height, if that is up to 10 s earlier. That record then has no violation, and the older self-tests still catch 69 of 69 and 7 of 7.

**A hole that a planted fault showed.** Any end of an appointment was explained by a request to cancel it, even an eviction. Only a cancellation is now. The dock's self-test catches 38 of 38.

**A false alarm in seed 6222.** A hold of 2 s took 4 s to reach the log, and was denied, as claims.md says. The checker now accepts that where the blocks' dates allow it.

The checker accepts two answers on which the documents are silent: a rival's view of a day shows a marked appointment as `booked`, and a lapsed hold gets no receipt.

## A second reading of the checker

A model that wrote neither the product nor the checker found four rules too lenient. Five new planted faults passed the checker before these changes, and are caught now.

| what was accepted | the rule now |
| --- | --- |
| A date up to 10 s ahead in any run, on the evidence of any answer's height | Only in a run with liars, whose `BadTime` does date blocks ahead, and only on the height of a read or a confirmed write |
| Any status with the words "upgrade ready", and a keyed refusal before the switch that was later saved, against P98 | 409 with no key, and "unknown" under a key |
| A denied hold, timed from the last block that its own gateway had told of, however old | Timed from the newest block that any gateway had told of. Of an existing hold's requests, only a move may be denied so |
| Any reason for which a lapsed hold's receipt cannot be made | Only that its rows show no door |

The 15 s for strandings is stricter than the 30 s before it. A rival's view of a mark must be exactly `booked`. The forwarders give the same answer as before, sooner, so they weaken no fault. The stall [was later reproduced](outside-check-before-the-release.md#the-stall-of-seed-6211).
Among liars, the checker cannot tell a block that is dated ahead from a confirmation that comes up to 10 s early and names the right height.

**The false alarms in seeds 7301 and 7303** were the 409 that dispatch.md now gives a move that would give up an approval unasked. The checker requires that refusal exactly there, and half of the recorder's moves ask.
Checked again, both records keep only their findings. No third reader has seen that rule. The self-tests catch 72 of 72, 8 of 8 and 42 of 42.

## After the fix for finding 6

On 10369189, `freight-upgrade` passed seed 3349. `dock-liars` on seed 7303 showed none of the six findings in 18,998 calls, and one new one. An owner's eviction reached the seats just after the hold had lapsed,
and was answered `denied`, where a moment later it would have had 409. The words were true. Rulings now give 409 there, as confirmations and edits do. Only the outside check tests this fix and that of finding 6.
