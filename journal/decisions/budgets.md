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
