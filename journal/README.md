# The journal

One file for each key decision: the problem and how it showed, the options with their numbers, the choice, and the
wrong guesses. "The prototypes" were small programs, measured on AMD EPYC machines before this code was written.

| entry | decision |
| --- | --- |
| [the-main-job](the-main-job.md) | What is measured, how, and against what |
| [agreement](agreement.md) | Simplex, with leaders that propose only inputs |
| [sortition](sortition.md) | A pool for the epoch and a committee for the round |
| [batches](batches.md), [payload](payload.md) | Getting transactions to 200 seats: the first way, and the coded payload that replaced it |
| [large-pools](large-pools.md), [fixed-cost](fixed-cost.md) | What a pool of 1,000 costs on real machines, how lateness made work there, and what the tail is made of |
| [window](window.md) | Conflicts in 20 bytes a name, at any age of read |
| [restart](restart.md) | Coming back after every peer loses power |
| [state-proofs](state-proofs.md) | One trie, runs and folds |
| [storage](storage.md) | A keeper's rows on disk |
| [durability](durability.md) | The journal and the shelf |
| [links](links.md) | TLS over TCP, with lanes |
| [client](client.md) | Trusting no peer, and choosing among them |
| [definite-answers](definite-answers.md) | "Did it book?" |
| [wrong-answers](wrong-answers.md) | Reads that were not named, a gateway that forgot, and a restore that went by number |
| [workloads](workloads.md), [checker](checker.md) | Making load, and judging what came of it |
| [threads](threads.md) | A peer's threads and queues |
| [dev](dev.md), [gateway](gateway.md), [console](console.md) | A federation on one machine, and how people and programs reach a peer |
| [simulation](simulation.md), [model-check](model-check.md), [fuzzing](fuzzing.md), [torture](torture.md), [torture-gateways](torture-gateways.md) | Four kinds of evidence, and the bugs that each found |
| [schemes](schemes.md), [simulated-load](simulated-load.md) | Liars that plan, a bound on every booking, and limited cores and links in the simulation |
| [many-clients](many-clients.md) | Overload from many modest clients, and a log that 66 silent seats kept from being certified |
| [limiter](limiter.md) | A client backs off on the batchers' word, and not on its latency |
| [attacks](attacks.md) | What a stranger and a rogue broker could do, and the porch |
| [rogue-brokers](rogue-brokers.md) | Four ways in which one small broker could harm the ledger, and why no test had tried them |
| [office](office.md) | Tokens, TLS, webhooks that keep no queue, and knowing when the log is stuck |
| [readers](readers.md) | Answering only enrolled keys, from peers that do not hold the registry |
| [recovery](recovery.md) | Going on after a committee has died |
| [memory](memory.md) | Who holds a busy peer's bytes, and what an idle one costs |
| [races](races.md), [held](held.md) | Offers, fairness and overload; namespaces whose rows have holders, and the size of their proofs |
| [hot-key](hot-key.md) | Many writes to one key in a block |
| [registry](registry.md), [presence](presence.md), [keepers](keepers.md), [rotation](rotation.md), [landmarks](landmarks.md) | Peers that come and go |
| [archive](archive.md), [bulk-data](bulk-data.md) | History, imports and snapshots |
| [speed](speed.md), [speed-of-rows](speed-of-rows.md), [speed-of-clients](speed-of-clients.md), [many-machines](many-machines.md), [thin-blocks](thin-blocks.md), [budgets](budgets.md), [one-machine](one-machine.md) | Each bottleneck, in the order found |
| [stalls](stalls.md), [patience](patience.md) | What held a block or two up, and how long to wait for a leader or a gatherer |
| [leaders](leaders.md) | Liars set the p99: terms for leaders, and less patience |
| [stragglers](stragglers.md) | What sets the p99 among ten thousand peers, and what did not help |
| [quiet-peers](quiet-peers.md) | Folding a shard only when it has enough, and what a peer that no one asks need not do |
| [sheaves](sheaves.md) | One signature for several of a busy key's bookings |
| [freight](freight.md) | Doors and pallets as held keys, and sealed loads |
| [founding](founding.md), [nat](nat.md) | Rivals' first day, and laptops that cannot be dialled |

## The baseline

The baseline is commit 5ffd827. Its highest rates with p99 <= 2 s and nothing failed, in 15 s runs of `bookings` on fresh
federations, on a quiet 32-core AMD EPYC without AVX-512:

| peers | cores, with the load | held | p99 there | did not hold |
| --- | --- | --- | --- | --- |
| 4 | 12 | 19,800/s, in four runs of four | 0.38 to 0.41 s | 21,100/s |
| 16 | 12 | 11,000/s, in four runs of four | 0.52 to 0.82 s | 11,700/s |
| 300 | 32 | 1,600/s, in one run | 1.2 s | 1,800/s |

The runs of 4 and 16 peers went side by side on separate cores. With 300 peers a short run flatters: 1,280/s for 70 s had a p99 of
2.4 s and 641 failures. 880/s held for 328 blocks at 1.3 s, and no peer's file then had more than 7.8% of the keys.
With 4 and 16 peers, 500/s ran for 336 and 337 blocks on a busy Xeon with nothing failed or unknown. Every history passed `check`.
`PEERS=4 taskset -c 0-11 scripts/monday 20000 ladder` climbs such a ladder, and `HARBORLINE` names the binary.
