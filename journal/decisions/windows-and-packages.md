# Windows and packages

## The problem

Brokers' laptops mostly run Windows, where the program did not build, and everywhere else it had to be compiled. Ten crates made their own Unix calls. Some had a fallback that compiled
anywhere and did nothing, such as a folder sync that returned `Ok` and an inode of 0.

All such calls are now in `crates/system`. Its public modules state the contract, and `unix/` and `windows/` implement it. The Unix half is the old code, moved: the WAL's births and the gateway's stamps keep their bytes.
`only_the_system_crate_names_an_operating_system` holds the other crates to that.

## What Windows needed

Only the rows marked "seen" showed under Wine. The others follow from how Windows is documented to behave, and nothing here can confirm them.

| need | the plain port, and what is wrong with it | what is done |
| --- | --- | --- |
| a durable name | Skipping the folder's sync can lose a new WAL file in a power cut | Open the folder for writing with backup semantics, and flush it |
| a copied folder | Creation times. Backup tools restore them, and NTFS gives a renamed file that of the one it replaces. Seen: a trial peer called its own new folder a copy | The file index, which counts reuses of its record, and the volume's serial number |
| a private file | Making it and then setting its access list leaves a moment in which another user can open it | The list is given to `CreateFileW`. A check admits only the user, LocalSystem and Administrators |
| locks | Those of `std` are mandatory on Windows. `stop` could not read the process id in `lock`, nor a client a header file that a paused process holds | Lock one byte at offset 2^62 |
| `stop` | There is no SIGTERM, and console events reach only one's own console. A route on the gateway would miss `dev`, and a peer that is still starting | A byte on an inbound named pipe, which only its owner may write. Then `TerminateProcess` |
| replacing a file | A scanner that has it open makes the rename fail | Try again for 2 s |
| a lease's clock | `Instant` does not promise to run in sleep | `GetTickCount64` |
| `service` | A Windows service needs an administrator, and either the user's password or another account, which would not own the secrets. Task Scheduler does not restart a program that exits with an error | A task at login runs `service --run`, which drops its window and restarts the peer |
| the demo's end | Seen: its folder could not be removed, since the demo still had `lock` open | The federation owns its lock, and drops it when it stops |

`winapi-util` and `junction` cover file identities and links. Access lists, range locks and three more calls use `windows-sys` directly, and are the product's only `unsafe` code.

Two faults were Wine's own, and the test works around them: Wine 8 lacks `ProcessPrng`, and its `taskkill /f` has the victim exit with 0, which a supervisor rightly takes for an orderly stop.
The commands of first-day.md, runbook.md, recovery.md and membership.md were also run once under Wine, with only Windows peers and no passphrase. Each ended as its page says.

## Packages

`cargo xtask dist` calls `tar`, `zip`, `dpkg-deb` and `pip wheel`. `cargo-deb` and `cargo-dist` would have to be compiled on every fresh machine, and neither makes all four.
The tests package the programs that the run has built anyway, and the Python tests now run on the wheel that is packaged.
The README's commands, from `apt install` to a booked door, took 7 s for a user with no rights and only `/usr/bin` on the path.

## What it costs

The builds for Windows, macOS and `cargo install` share nothing with the tests' build. They use the profile `cheap`, which optimizes only the cryptography, the allocator and `proofs`, and they run at the lowest priority.
Four such peers under Wine on three cores still book in 0.2 s.

| job | core-minutes from nothing, in one run on a crowded machine |
| --- | --- |
| two standard libraries, before the tests start (about a minute of wall time) | 2 |
| the build for Windows, with the procedural macros that the next two share | 15 |
| the type check for macOS | 5.5 |
| `cargo install` from git | 12 |
| packaging, and the three files of tests | about 3, estimated from their wall times |

That is about 1.2 minutes of 32 cores if none were idle. A whole run with these jobs was not timed. A release build for Windows took 42 core-minutes, and passed the same tests under Wine.

conda-forge has Rust's source but no standard library for MinGW, and Debian's is of Rust 1.63. So `.ci/add-target` compiles it from that source on a machine that has `micromamba`, and asks `rustup` elsewhere.
