# A stopped peer's port outlasted its lock

**Found by** the full test run, once, on a busy machine: `an_added_peer_serves_old_rows_and_is_stopped_and_resumed_with_the_rest` reached an added peer's port after `dev` had stopped it and exited.

**Cause,** by reading. Whoever stops a peer that is not its own child waits for the folder's lock. The peer left both its lock and its listener for the system to close as it exited, and the system may free the lock first.

**Fix.** A peer that stops in order closes its loopback listener before it exits. The test is unchanged. No test forces the race, which lies inside the system's exit.

**Cost.** None that can be measured.
