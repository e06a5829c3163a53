# Tried as a new user would

**The question.** Can someone who has only the documents follow a booking through the code, and get through the first day, a lost disk and a stolen laptop? A model that had not seen the project tried, on 2952626e. No person did, so this does not show how long a person needs.

## What was done

- **The code.** A script looked up each path and name in the documents' backticks, and each flag and route. The model read the signature and comment of every function in [booking-path.md](../../docs/design/booking-path.md)'s 34 steps, and the bodies of steps 3, 4, 6, 7 and 11. Every file and function was where the page said.
- **The guides.** Four offices and a laptop ran on loopback, with the commands of first-day.md, lost-disk.md and stolen-laptop.md as they stand, but for their ports. Every command ended as its page said.
- **What no test of the guides runs.** Chromium signed in by a link, booked by keyboard, and was signed out by `token revoke`. It accepted the peer's certificate once it trusted `https-authority.crt`. A restored office kept its certificate and tokens, and a token that was revoked after the backup stayed revoked. "With no backup" and a lost `genesis` worked as written.

Not tried: a real network, NAT, a service manager, a second machine, or a browser on Windows or macOS.

## Stumbles

| what happened | what was done |
| --- | --- |
| After "With no backup", `doctor` was all `ok` and four voters were listed. Stopping one other office then stopped the log, since the lost peer keeps its seats for up to two epochs. No booking was lost | The guide says so. `status` and `doctor` still do not |
| `found` said that any broker may take a key under `facility/` and `space/`. Such a write is denied, since those are version 1's frozen folders | A fault of the program, which is fixed |
| `stop` refused the revoked laptop, which had never had a seat, so the rehearsal could not be ended as the first day says | The guide gives `--force` |
| The first answers speak of heights, versions, shards, keepers, crews and epochs. The glossary said that its first two tables were enough, and those had none of the words | The first day explains them or leads to them, and the glossary's first table has them |
| Nothing said what `localhost` stood for in `harborline https`, what the exit codes were, or which column of `peers` has the name | Said |
| While a peer restarted into a stuck log, `status --wait` said that the seats "agree on no block", and advised `doctor`. The log then moved by itself | Reported |

## False statements

- Three pages took an idle log to make a block a second or fewer, and sizing.md 1.2 a second. These peers made about 1.2, so two waits were a fifth too long.
- checks.md said that machines had lost power only with no churn or imported rows. The run of 20,000 peers had both.
- The diagram of freight's design still had a `Draft`, which is now an `Intent`.
- mempool.md said that an idle leader waits a second, and it waits 800 ms. scale.md called 1,024 shards the default, which is 64. Both were reported.

Most pages' figures were compared by eye with a listing of the constants of `proofs`, `protocol`, `client`, `gateway`, `freight` and `operator`. That shows a number that has changed, and not a rule that has.
