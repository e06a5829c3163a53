# `stop` exited with 0, and the peer came back

**Found by** a design review of release 9647447a.

**How it showed.** Under `service --run`, kill the peer and run `harborline stop` within two seconds. It succeeds, and the peer serves again. By reading, systemd and launchd likewise restarted a hung peer that `stop` had to kill.
And for a peer in a container, `stop` on the host signalled whichever process had that id there.

**The cause.** `stop` signalled the id in the lock file, dropped every error, and never looked at the result. Every service manager restarts a peer that has failed or been killed.

**The fix.** While `stop` runs it holds a lock, and a peer that starts meanwhile exits at once with success, which ends every manager's loop. A peer that ends in good order blanks its id in the lock file.
If the id is still there, `stop` stays for five seconds, or until a restarted peer has come and gone. On Linux it signals a process only if that has the lock file open. It fails if the folder is still locked.

**Tests.** `stop_ends_a_peer_that_its_service_is_about_to_start_again` and `stop_signals_no_other_process_that_has_the_id_of_a_peer_in_a_container`.

**The cost.** `stop` of a peer that crashed, or of an earlier release's, takes five seconds.

**Turned down.** A file that marks the folder as stopped: systemd's restart and an operator's start are the same command, so nothing could tell when to clear it. The lock also works on a full disk.

**A test of the fix** found that a service of 9647447a brought its peer back during the wait, unnoticed. `stop` now looks again, and signals that peer too: `stop_also_ends_a_peer_that_comes_back_while_it_waits`.
It also found that Linux hides the open files of a process with another group, so that `stop` sent no signal. Where it cannot see them, `stop` goes by the lock file, as on other systems. That case needs root, and has no test here.
