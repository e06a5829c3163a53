# The packages departed from their platforms' rules

Found by a separate review of the code against outside formats.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| `pip` and `apt` kept the old package, and exited with 0 | Two releases were both 0.1.0 | This one is 0.2.0, in every package | `test_the_debian_package_replaces_the_last_release_and_has_what_the_policy_asks` |
| The Debian package had no `copyright` file, and no address for its maintainer | They were overlooked | It has both. The project has no mailbox, so the address is under `.invalid` | the same |
| `service` printed a unit that systemd would not start, for a program in `o'brien/` | systemd takes no quotation mark in a program's name | `service` refuses, and still takes such a peer's folder | `test_service_refuses_a_program_that_systemd_would_not_start_and_takes_such_a_folder` |
| On macOS, a secret that an inherited access list shared passed as private | Only the mode was read | A new secret's list is cleared, and a secret whose list grants anything is refused | None. It was found by reading, and macOS is only type-checked |

**The cost.** On macOS the program has one more library, `exacl`, whose calls have never been run here.

**A wrong guess.** That `exacl` could not be type-checked from Linux. Its build script links by the host's system, but picks its bindings by the target's.
