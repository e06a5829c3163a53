# Forked workers that shared their random numbers

**How it showed.** A Python program connected, and then forked workers that each connected again, as its README says to. Two workers' appointments were
both confirmed with one id, and the second wrote over the first. Two workers that each added 4 to a counter signed the same transaction, so both got a receipt and the
counter was 4. Two loads were sealed under one key, and a rival that knew one read the other.

**The cause.** The client's seed, its link key, a booking's id and a sealed load's keys all came from `rand`'s generator for the thread. A fork copies
that generator, and nothing reseeds it.

**The fix.** Each now comes straight from the system, by `links::entropy`. So does every nonce, since a client that is itself carried across a fork would repeat its own
generator's. Only a client that is given a seed, as in the simulation, draws nonces from one. To reseed in `connect` would not do, since a child may connect on one thread and book on another.

A new appointment, or a new booking of trailer space, also reads its load's row as absent and depends on that. Loads are never deleted, so no id can be written twice, wherever it came from.

**Tests.** `tests/test_forks.py` has the three cases. In `harborline`, `a_new_booking_commits_only_if_its_id_is_unused`, and
`no_library_takes_a_key_a_nonce_or_an_id_from_the_threads_generator`, which searches the source.

**The cost.** A system call for each transaction, and four more for a sealed load. A freight booking reads one more key, in the round trip that it made already.
[Measured](../../measurements/cost-of-the-fixes.md) with the other fixes on 4 and 16 peers, a booking's wait and CPU stayed within noise.

**Tried against it.** The libraries were searched for any other use of the thread's generator. One is left, and only spreads the pauses between a link's tries. HPKE is handed the system's generator, and Python
refuses a connection that was made before the fork. iroh does draw its reset keys and connection ids from the thread's generator, but it runs in spawned tasks, and a Python child starts new threads for those.
