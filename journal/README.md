# The journal

One file for each key decision: the problem and how it showed, the options with their numbers, the choice, and the
wrong guesses. "The prototypes" were small programs, measured on AMD EPYC machines before this code was written.

| entry | decision |
| --- | --- |
| [the-main-job](the-main-job.md) | What is measured, how, and against what |
| [agreement](agreement.md) | Simplex, with leaders that propose only inputs |
| [sortition](sortition.md) | A pool for the epoch and a committee for the round |
| [batches](batches.md) | Getting transactions to 200 seats |
| [window](window.md) | Conflicts in 8 bytes a name |
| [restart](restart.md) | Coming back after every peer loses power |
| [state-proofs](state-proofs.md) | One trie, runs and folds |
| [storage](storage.md) | A keeper's rows on disk |
| [durability](durability.md) | The journal and the shelf |
| [links](links.md) | TLS over TCP, with lanes |
| [client](client.md) | Trusting no peer, and choosing among them |
| [definite-answers](definite-answers.md) | "Did it book?" |
| [workloads](workloads.md), [checker](checker.md) | Making load, and judging what came of it |
