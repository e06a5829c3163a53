# Known issues

## The problem

A bug that is only written down is forgotten, and a test that is ignored rots. So each open bug has a row in the [README](../../docs/known-issues.md) and a test that runs with the others.

## The marks

| the test | in Rust | in Python |
| --- | --- | --- |
| always fails | `#[should_panic(expected = "...")]`, with words that only the bug's own assertion has | `xfail(strict=True, raises=KnownIssue)`, with `known_issue()` around that assertion |
| rests on timing, or on a seed's luck | `fixtures::may_fail`, in place of the bug's own assertion | none |

A strict mark fails the run once its bug is fixed, or if the test's set-up breaks. `may_fail` only prints `known issue NAME showed` or `did not show`.
Every change to a message gives each seed a new story, which is why one seed's failure counts as luck.

At first `may_fail` wrapped a test and caught every panic, so seventeen tests passed even if the simulation's oracle found a broken promise. Catching only the panic with the expected words would still have skipped each check after it.
So it now takes a boolean, and catches nothing. Two simulated stories cannot go on after their miss, and `run_until` audits the log and the disks of those all the same. A double booking is never a lenient miss.

To fix a bug, take the mark off its tests and its row out of the README. `xtask/tests/known_issues.rs` fails if only one of those is done.

## Tests that starve a machine

Those that flood a peer or take gigabytes are in modules named `exhaustion`. `cargo xtask test` runs them in a step of their own, so that they slow no test that could fail for it. A plain `cargo test` does not keep them apart.

## What has no test

Refusals at an epoch's end did not show in eight simulated loads on 16 peers, or in one on 100. Nor does the 69% that 100 real clients got at three times capacity. They took half of the five cores, and simulated clients take none:
16 simulated members on five cores refused nothing at 6,500 a second, and committed 6,600 of 18,000. [Thousands of clients](../decisions/many-clients.md#thousands-of-clients) do far worse, but nothing shows that the cause is the same.
Tests that were eased are not behaviour of the program.
