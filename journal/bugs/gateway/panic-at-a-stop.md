# A busy gateway panicked when it was stopped

**Found by** a separate check of a record against every promise.

**How it showed.** Once in 6 to 55 stops by SIGTERM, a gateway thread printed "A Tokio 1.x context was found, but it is being shutdown". The exit code was 0, and nothing was lost.

**Cause.** A peer has two runtimes, one for votes and connections and one for the gateway's work. Tasks on one await timers that the other has made. Both were shut down without waiting, so one's timers could stop while the other's tasks still ran.

**Fix.** Neither is shut down (`gateway::workers::lasting`). The process ends as soon as the peer has stopped, as it did before.

**Test.** `a_timer_outlasts_the_owner_of_the_threads_that_made_it`.

**Cost.** None. Nothing could rely on a task being dropped, since that raced with the exit.

**Wrong guess.** That the gateway's runtime stopped its own timers under its own tasks. Tokio stops them only after all of that runtime's threads have stopped polling.
To stop the two in order would mean waiting for a long replay.
