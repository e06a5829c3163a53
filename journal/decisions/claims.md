# Claims in the ledger

## The problem

Seats knew nothing of a reservation, so freight spelled one out as a held key for each quarter of an hour, for each of eight doors, with a proof for each key. That was also why an
owner's `put` could book a door twice. [Claims](../../docs/reference/claims.md) replace it. The budget for an appointment was 550 bytes, a weight of 900 and 15 µs of a seat.

## Decisions

| question | chosen | not chosen, and why |
| --- | --- | --- |
| How a verdict states lanes | The wish and an offset into its list: 2 bytes, and `Verdict` stays a small `Copy` type. A wish whose first free lanes have been split conflicts | A bitmap is 128 bytes a take for 1,000 pallets, in every outcome's memory. Racers take lanes in the same order, so splits are rare: 500 that race for 240 places fill them in one block, at doors and for pallets |
| How a wish lists lanes | Chunks of bitmap, in order of preference: 13 bytes for 60 doors | A plain bitmap loses the plan's order. Runs take up to 120 bytes when free doors are scattered |
| How takes reach other members | As footprints inside a block's marks. Deltas and snapshots needed no change, and a block without claims hashes as in version 1 | A new field in deltas, summaries and patches |
| How seats find overlaps | One sorted array for each page, in a persistent map that forks share. Each minute of a lane is kept under the last block that took it | Scanning the window's takes costs what a liar likes. So did the first design of the array, since a lane can hold 1,440 old takes in front of a new one. Each entry now points to the next of a later block, so a look-up makes at most 64 steps |
| An expelled holder's doors | Anyone may evict it | If readers consulted the registry, two readers of the same rows could disagree, and a receipt would need the date of the expulsion |
| Releasing version 1's cells | By holder and id, with an area | By key, one cancellation takes up to 288 rows for a door and 1,000 for a run |
| Which plan counts | Seats write a plan in its signer's own resource | Checking the deed would need a proof in every edit |
| Numbers in keys | A length and then digits | Each byte of a name adds 272 to a fold's weight, and a position of fixed width takes 32 digits where this takes about 14 |
| A contested take at a batcher | It goes to the block | No key proves that it is doomed, and its client needs the receipt to read afresh |

Weight has a term for what claims leave in the window. By arithmetic, counting only their rows let the worst traffic take the window to about 300 MB, past its cap of 256.

## Measured

`budgets 8000 1024 3 DOORS`: blocks of 7,592 from 3,000 brokers, with a full window. An appointment is a take of any of 60 doors, three reads, and a record of 200 random bytes.
**These are development builds (`opt-level = 1`) on a busy shared machine**, in three runs side by side. No release build has been timed, so the 15 µs are not shown to be met.

| | plain booking | appointment |
| --- | --- | --- |
| bytes in a payload; in a delta | 97; 95 | 346; 145 |
| mean weight | 417 | 841 |
| decoding and deciding, µs | 9.1, 9.0, 15.6 | 27.5, 28.3, 28.3 |
| the same while each claim's rows were spelled twice in a block | | 29.0, 30.2, 29.7 |
| a member off duty, µs | 1.1, 1.1, 1.7 | 4.8, 5.2, 5.2 |

An appointment costs a seat three times what a plain booking does, for twice the weight. The profile is flat apart from hashing.
Plain bookings took 8.8, 10.1 and 8.4 µs before this change, and 8.6, 9.9 and 8.4 after. With the machine busier they took 18.4, 18.8 and 14.0 before, and 18.5, 18.9 and 16.0 after.

## The model

`protocol/tests/random/claims` sends honest and lying clients' transactions through the real ledger and the real reader, with deeds, request keys and recoveries that lose blocks. It passed 1,000 seeds.
Then 29 rules were switched off in the product, one at a time, and a check failed for 26 of them within 48 seeds. The model had taken a stranger's amendment for the owner's, and now asserts who signed.
It never reached the restart of a flooder's count, or the allowance for version 1's cells. `proofs/tests/rules/claims.rs` has a test for each.

## What was tried against it

The change and the range proofs were reviewed apart from their writing, and the worst blocks that the review found ran through the real ledger.
No double booking, lost booking or fork was found. Every fault was a cost that weight did not bound.
The times are single runs of development builds on a shared machine, which was about twice as busy before as after.

| a full block of | decided before, ms | after |
| --- | --- | --- |
| 20,000 plain bookings, for scale | 163 | 86 |
| 12,157 takes of any of 256 lanes, in a page that 64 blocks had cut into 2.9 million pieces | 11,774 | 259 |
| the same, each for one minute, and read 64 blocks back | 3,936 | 153 |
| the same over 200 pages that are just short of crowded | | 344 |
| slivers for that one page, once the window is full of them | 223 | 125 |
| plans that each name 256 lanes (decoding) | 280 | 10 |

- **One block stalled every seat for 12 s.** A take's weight covers 256 look-ups, and a liar made each take 64 steps that miss the cache, or 3.8 µs. Look-ups in crowded pages now have a budget.
  To charge for them would make an appointment at 256 doors weigh some 40,000. An index in segments makes more searches, and a dense table takes megabytes for a page. Neither was built.
  A budget in all pages would cost honest races a further block.
- **A block copies each page that it touches.** One booking in that page cost a member 190 to 260 ms, so it is not true that such a liar slows no one. It takes full blocks to keep a page so large,
  and each footprint is copied at most 128 times, so the time was left. But a seat kept 24 certified states to feed keepers, each with its own copy of 46 MB: 1.1 GB by arithmetic, against a cap of 256 MB.
  It now keeps only their tables, registries and runs. Each block that is not yet certified still has a copy.
- **A rival could exhaust every reader's memory.** A view copied each amendment of a booking of version 1 into each of its separate cells: 240,400 copies for 400 cells and 901 rows.
  With 16,384 notes of 2 KiB, that would be 13 GB. Rows are now dealt out to the cells that they change.
- **A lane's name weighed 4 bytes, and takes 56 once decoded.** It now weighs as a read does.
- **A rival can starve a booking** by taking and releasing in each block. [Until version 3](../bugs/freight/one-pallet-starved-a-booking.md) one pallet was enough, since it splits the first free lanes. Seats hold no claims, so they cannot tell what a release frees.
  A bitmap in the verdict would only make the rival take every lane. This is a known issue, and the owner's bar ends it.

These held, by reading unless a test is named:

- A member that starts from a snapshot has the same index as one that applied each block. The index's test now compares them after each of 600 blocks.
- No hash map's order reaches a verdict or a digest. The second pass starts from a new draft, and `largest` asks for room in every shard that a grant can write.
- Only the holder adds to its own count, and only the owner to the other. A sieve shows one eviction of a holder however many there are.
- Empty releases and evictions cost a first attempt one more trip. A fresh attempt's first wish has no guard.
- A deed's folded proof is held against the window from its own height, and is too old before a recovery. A version 1 payload with claims is refused whole.
- A run of version 1 keeps its owner whoever takes its trailer's name. A facility of version 1 needs no new deed.
- A reader works out a range proof's gaps from the rows that it is shown, so a hidden row lies in a span that must be opened.

Four in seven of the simulation's random seeds now book claims beside a lying owner and a lying rival, and compare sieved scans with the oracle's rows.
Those with a switch first failed because the oracle lacked the rule that claims which read before the switch are too old. It now demands that verdict.

## Not built

A resolution that points a name at a new owner. Seats cannot see that the old resource has no claim to come, and gateways remember deeds, so rewriting the deed alone could sell a door twice.
It needs two steps: the resolution closes the old resource to takes, and the new owner takes the deed once it has read that nothing is left there.
