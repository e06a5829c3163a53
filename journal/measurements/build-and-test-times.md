# The times of the build and of the tests

**Problem.** `.ci/run` took 38 minutes on 32 cores, and the README's first command 44 core-minutes. The aims are 20 minutes, and half of that CPU.

## One queue

Cargo ran 51 test programs in series, each of which waited for its slowest test, and lints, Python, Go and the outside check then ran in turn. One simulation alone takes 694 s of one core.

`cargo nextest` would give the Rust tests one queue, but it is another tool to build on each new machine, and the other checks would still need a scheduler beside it that shares the cores. It was not timed.
So xtask runs every check as a job of one queue, longest first by `xtask/times.txt`. Simulations give the same result however slowly they run, so they have a lane at a low priority, and cannot make a real peer miss a deadline.
Sieges keep their two quiet phases. The 53 tests of theft are no sieges, and joined the queue.

| phase | seconds, in one run on 32 cores beside other builds, with the dependencies built and no recorded order |
| --- | --- |
| building the workspace | 147 |
| 1,623 lints and tests | 608 |
| sieges | 142 |
| tests that can starve a machine | 274, of which one takes 240 |

That is 19 minutes 38 seconds. A cold build took 295 s on the same busy machine.

Hiding a passing job's output also hid pytest's skips. They now print, and fail under `--skip-nothing`.

## The test build

`[profile.dev.package."*"]` had also optimized some twenty procedural macros, at 40 to 65 s each on a busy machine. Setting the level for the whole profile, and lowering it for the workspace's crates, leaves them unoptimized.
With `proofs`, `protocol` and `sim` at level 3, the longest simulation took 392 s where it had taken 784, on machines that were not equally busy. Test builds have no line tables, and a panic still names its line.

## The release build: a miss

`cargo run --release -- demo` from an empty target folder, three alternating runs on an idle 32-core AMD EPYC:

| | wall, s | CPU, core-minutes | program, MB |
| --- | --- | --- | --- |
| 882db9df | 225, 232, 273 | 35.5, 35.7, 40.4 | 348 |
| bfc93bff: the same code with no line tables, and 38 cold libraries unoptimized or nearly so | 192, 201, 215 | 30.0, 30.4, 32.2 | 86 |

That saves 15% and not half. The two changes were not timed apart, and the code has grown since. Most of the rest is the workspace's own crates, so the next step is to split the commands and the test federation from the gateway, and optimize only the gateway.

Moving `ureq` to `ring` was expected to remove `aws-lc-sys`. It does not, since `commonware-cryptography` needs that library whatever its features, so the change was undone and the library's C is built unoptimized.
