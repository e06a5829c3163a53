# What an appointment costs its gateway

## The problem

A warm gateway took [about 760 µs for an appointment](appointments-against-the-last-release.md#a-profile), against a budget of 500, and keepers took 11% more. Long lists, a year of appointments and a flood had never been timed.

## Roofline

A booking needs HTTP, a proof of its page, a proof that its record is absent, a seal, a share of a signature and a receipt: about 250 µs.
By reading, it asked for **six proofs where two would do**: the page, the record, version 1's marker, the owner's sealing key, and its own sealing key twice, since the marker's search and the booking's body ran side by side.

## The changes

One commit holds each. They were built and timed only together, so the last column is each one's share of the peers' CPU in a profile from before, and bounds its gain. Deep stacks were cut short in that profile, so shares that include callees are low.

| change | its share before |
| --- | --- |
| Callers that read the same sealing keys or page at the same certified height share one proof | reads of keys took 6.6% in the gateway and 2.8% in keepers. This spares a busy gateway three of the five |
| Version 1's marker is read only where version 1 has written: e117e013, **since reverted** | one of those five |
| Each sealing key is checked once | 2.1% |
| A page is kept parsed, and only its new rows are replayed. Views are shared, not copied | 2.2%, and 60% beside a flood |
| Doors' names share their text | 1.0% |
| A cached range takes in new rows without being sieved again | under 0.5% |
| Reads and rare paths are boxed, so a booking's future is 3.3 KB | `memmove` fell from 6.5% to 5.0% of all samples |

No cache chooses a height. A caller fixes its height first, and then gets what was proved for that height, or the replay of exactly the rows that it brought.

## Results

Four peers and the driver shared four cores of a Xeon that was also compiling, so only CPU time and bytes mean much. The builds ran in turn with new seeds, as `scripts/appointments 3300 --seconds 8 --extras`, and every history passed `check`.
The later build still had the change that was reverted.

| for each booking | before | after |
| --- | --- | --- |
| all peers' CPU, µs | 1,025 / 1,034 / 1,055 | 863 / 841 / 844 |
| bytes sent | 7,839 / 7,841 / 7,872 | 5,632 / 5,079 / 5,559 |
| p99, ms | 4,489 / 1,278 / 983 | 4,080 / 643 / 2,933 |
| weight, with retries and refusals | 958 / 946 / 946 | 919 / 892 / 927 |

After the revert, on a quieter machine, two runs took 759 and 742 µs, at a p99 of 367 and 745 ms. A run of the earlier build between them took 881 µs, at 692 ms. So **about 15% of the CPU is saved**.

These are single federations, with each time in order. The first of a list is of cold caches, and each includes up to 200 ms for a proof of freshness.

| | before | after |
| --- | --- | --- |
| a day of 5,000 over HTTP, ms | 359, 231, 221, 341, 233 | 392, 223, 229, 329, 206 |
| the same from the command line | 372, 284, 369, 381, 420 | 338, 333, 421, 388, 372 |
| one facility's calendar, 600 of 30,000, ms | 145, 205, 210, 195, 210 | 148, 186, 197, 209, 212 |
| CPU for a booking at 50 a second, µs: an empty facility; after 365 days of 50 | 6,350 to 6,650; 6,200 to 8,000 | 5,800 to 6,900; 5,450 to 6,650 |
| the same: an empty facility; beside a rival's 5,760 claims | 5,750 to 6,750; **14,950 to 16,350** | 5,350 to 6,650; 5,900 to 6,250 |
| 500 race for 240 doors: blocks with winners; wins by broker | 3; 219, 121, 184, 196 | 3; 233, 140, 214, 133 |

At 50 a second most of the CPU is blocks' fixed cost. Python listed the day in 350 to 474 ms, but that was a development build of dd16e7e4's package.

## Weight

By the rules, an appointment at any door weighed 14 marks, or 966. Two were for its guard, which was priced as a write though it marks nothing, and looks into a page that the take has just looked up.
Such a guard now counts as a read, which gives 897. **That is a new price, and no less work.** The four keys that a booking names as read each keep a promise, so none could go.

## Wrong guesses

- Lists were expected to be the worst gap. They were near their targets already, and the flood was not.
- Shared reads were expected to shorten [a race](uneven-races.md). They cut its bytes by a fifth, and it still took three blocks.
- `Box::pin` keeps a future's type. Three more levels of it took a spawned `put_facility` past the compiler's limit on recursion, so the deepest futures are now erased.

## What is left

- The gateway is still over its budget, at an estimated 600 µs, and its profile is flat. Allocation and `memmove` are a tenth of all CPU.
- A gateway that books seldom shares nothing.
- Every booking still reads version 1's marker. Skipping that helped only federations that never ran version 1, and blinded the tests of stolen keys, which use such federations.
- A gateway's first read of a flooded page costs all of its rows, and each later change copies the list of rows once.
- The first booking in a minute reads its sealing key a round before its record, since a keeper must not see a name under a key that may have been stolen. To avoid that, every gateway would read its key each minute.
