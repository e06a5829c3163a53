# A restored office forgot its invitations, and three more small faults

**Found by** a separate test of the operator's tools.

**How it showed.** A restored office did not hand the sealing key to laptops whose code was still good.

**Cause and fix.** A backup lacked the file `inviting`, and now has it.

**Test.** `a_restored_office_still_expects_the_laptops_that_it_invited` checks that the file comes back.

**Cost.** By reading, release 9647447a refuses a backup that has this file.

## What is left

No fix of these was tried.

- A recovery forgets a forced switch whose height is fixed. `Forced` has become `Fixed` by then, which `forget_readiness` resets.
- A restored peer whose socket's folder has gone does not start, and `doctor` only says to start it.
- A resolution that has become impossible stays `open`, where the manual says `failed`.
