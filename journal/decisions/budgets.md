# Budgets of weight

**The problem.** Space was free. One leader could add 8 MiB in each of its rounds, and one stolen key could fill every block: 3,375 GiB a day. The [rules](../../docs/design/ledger.md#budgets) are in the design.
The options below were weighed by arithmetic, and only the chosen ones were built.

**What to do with weight that no one pays for.**

| option | verdict |
| --- | --- |
| Make the payload invalid | A leader seals two rounds ahead. A liar in between could repeat its transactions, or spend a budget, and so spoil an honest block |
| Charge the leader's broker | The same liar could then spend an honest broker's budget |
| Charge writes in forbidden namespaces to their signer | It bounds nothing that matters: a default budget is far larger than the small disks of the test. They write no row, so dropping them loses nothing. Leaving every denial unpaid was tried, and cost many denials of held keys their verdicts |
| Trim the payload while deciding | Chosen. The block stores the trimmed batch and is decided from it, so an audit replays it unchanged |

Trimming has a trap. Each seat checks two-thirds of a batch's signatures, which is safe only if the block commits to that batch. A liar could pad one forgery in three ways that all trim to the same block.
So a seat checks every signature of a trimmed batch. Storing the original batch's hash would save that work, but an auditor could not check the hash. The cap grows with the paid weight, so that honest repeats seldom cause a trim.

**Where the debts are kept.** A row for each broker in the registry would rehash up to 3,000 rows in every block. Instead the state has a sorted list of only the buckets that are not full, under the header's `window` digest.
At the default floor a key earns 233 KiB in a block's 200 ms, or 265 appointments. A broker that spends less is in neither the state nor the delta, and any other costs a delta 10 bytes, and 14 for each such key.
With an empty list, every encoding and hash is version 1's. The time that billing takes has not been measured.

**The defaults.** Among 3,000 brokers whose traffic follows Zipf's law, the busiest has 11.6%. Six hours of full blocks cost it 98 GiB, and its one key can spend 120 GiB in that time with no stake.
The shared 4 TiB is more than a day of full blocks, so a broker whose traffic follows its stake is never refused.

**What a budget cannot cure.** A liar that writes in its own namespace still fills 20 MB disks. The 40,000 tombstones that end a listing, and the names that make a huge fold, weigh some megabytes, which is seconds of a busy
honest broker's peak. No budget can refuse one and allow the other, so those two expected failures remain. They need listings that skip tombstones, and folds that are bounded in bytes.

## What was tried against it

**Two faults were fixed.**

- A trimmed batch was compressed again, so the block's identity depended on the compressor. `lz4_flex` hashes differently by word size and byte order, and any release may find other matches. Seats that differed would have decided different blocks.
  A trimmed batch is now one run of LZ4 literals. It is stored uncompressed, which its weight already allows for.
- Heartbeats shared the reserve with deletions, amendments and proofs of freshness. A busy overdrawn broker would have spent that too and lost its seats, which raises the liars' share. Peers' duties now have a fund of their own.

The stated bound on growth left out unpaid weight, and the share of a broker with much stake. `FullPayload` had stopped making full blocks under version 2, which eased every random seed that tells it. It now pays, with the same draws, and `UnpaidPayload` is the lie that seats trim.

**What held.**

| attempt | why it fails | shown by |
| --- | --- | --- |
| Send some seats the bare batch with a forgery, and others padded ones | A seat that trims checks all that it keeps, so only the 67 seats that leave that slice of the bare batch are fooled | a test |
| Spend a rival's budget by copying its transactions | Only a first verdict within the window is charged | a test |
| Make an audit disagree | The trimmed batch alone decides to the same block | a test |
| Vary the folds | Every seat checks every fold certificate, and trimming keeps the results | reading |
| Hide a request key's success behind `Overdrawn` | That verdict is never stored, and under a key it ends as unknown | reading |
| Lose a trimmed transaction | It has no verdict, and its batcher queues again whatever a notarized block lacks | reading |
| Overflow the list of debts | It has room for every bucket of a full registry | reading |

**What is left, from reading.** An honest leader does not keep its payload within the cap on unpaid weight, so a client that floods it with forbidden writes causes a trim for free. Seats then check five-thirds of the kept signatures, where they checked two-thirds.
A batcher whose transaction was trimmed also takes that leader for a liar, and passes over the last round of its term. The simulation prices neither billing nor trimming.
Honest repeats seldom cause one: a simulated minute at three times capacity had 16 trims among its 16 members together.
