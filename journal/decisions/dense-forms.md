# Sending nothing that the reader can work out

The formats are in [dense forms](../../docs/design/dense-forms.md), and what they gain in CPU is in
[a leaner booking](../measurements/a-leaner-booking.md).

## The problem

At the peak a booking's two proofs took 22 KB, a fold 919 bytes a booking, and a batch 406. Much of each was
something that its receiver could compute: leaves that follow from the rows beside them, keys that repeat their
neighbours' prefixes, and names that a booking spells four times. A run's filter knew only the folder, so one claim at a
facility made every reader of any of its pages fetch that run's path.

## The choice

Each new form is a decoder in front of the old check. It rebuilds the plain object and is not trusted, so soundness
rests on the same code as before, and a bug in a decoder can only make an honest answer fail. The other way, a second
check that works on the dense form, saves a copy and doubles what has to be right. The paged filter is the one rule that
a reader has to believe, so the run's root covers which kind of filter it has.

The bytes are exact. Proofs and folds are from the `peak_shard` example with 500,000 keys, and the batch is from
`budgets 8000 1024 3 32`, which now has real records and 21,000 signers.

| bytes | version 3 | version 4 | budget |
| --- | --- | --- | --- |
| both proofs, the mean request | 22,380 | 13,096 | 12,000 |
| of which the page | 16,904 | 8,490 | |
| both proofs after 12, 44 and 76 runs | 9,837, 15,194, 20,471 | 5,655, 9,863, 13,964 | |
| a fold of 32, 64 and 128 blocks, for each booking | 1,099, 919, 731 | 1,016, 846, 667 | 700 at 64 |
| a batch, for each booking, without folds' certificates | 406 | 327 | 325 |

Checking the mean request's proofs fell from 102 to 77 µs. The short form costs a seat 0.5 µs more to decode, and a
leader 0.5 µs more to encode. A paged filter costs a byte more for each claim.

## Why the budgets are missed

- **A fold of 64 blocks cannot take 700 bytes.** 707 are hashes: 528 of siblings, 96 of digests, 54 of neighbours and 29
  of folders. Only a longer period, which shares more siblings and lengthens every proof, or shorter hashes would do it.
- **Proofs** keep a link and a filter of 43 bytes for each run, twice: 6.5 KB after 76 runs. One chain for both proofs
  would need the record and the page to be in one shard.
- A filter is asked about one page or the head. A range of several pages is asked about as its folder, which costs
  nothing today, since gateways read each page as a range of its own.

## Fetching only what has changed

Comparing subtrees' hashes takes a round trip for each level, and a keeper's rows already have their heights. So the
asker names the height up to which it has every row, and gets the newer ones. It merges its own rows in and checks
the whole against the certified root, so neither its disk nor the sender is believed.

A gateway that has a page of 5,000 claims fetches under 7.5 KB for 100 new ones after a fold. A keeper that missed 0.55,
2.07 and 4.16 MB fetched 0.55, 3.33 and 5.44 MB. Both figures are from tests, not from real peers. The price is that
both ends still read and hash the whole shard: this saves the line, and neither disk nor CPU.

## Wrong guesses

- A batch of offers that are nearly all alike shrank more than the 255 times that a decoder allows, so an honest leader
  would have proposed a payload that no seat accepts. Such a batch stays long.
- Keepers held a dear reader back by the bytes that they sent it. A reader that claims to have a page's rows gets a
  small answer to a dear question, so it is now charged for the rows that were proved.
- The short form is not always shorter: a record of random pages grows by an eighth. Such an offer stays long.
- 0.2.0 decodes a whole receipt before it looks at its version, so it calls one with a paged filter damaged, and not
  newer. Nothing that a newer release writes can change that.
