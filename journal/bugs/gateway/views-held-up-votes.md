# A gateway's views held up its peer's votes

**Found by** a separate test of the guards against a member's own program.

**How it showed.** One visitor's 500 holds under one id made two owners' peers stop voting, and `/v1/health` time out. With two of four peers silent the log stopped, and it stopped again after each restart.

**Cause.** That story's replay was far too slow, which is a bug of its own. But any slow view would have done the same: the gateway and the links shared three threads, and a replay never yields.

**Fix.** The gateway has a runtime of its own (`gateway/workers`). Every request but status, health and metrics runs there, as does each event of a stream, each webhook and the gateway's client.
The listeners stay on the links' threads, so monitoring is answered while every worker is busy.

| option | verdict |
| --- | --- |
| `spawn_blocking` around each replay | Each new view would have to remember it |
| The whole gateway on a second runtime | Votes are safe, and health still waits |
| **Listeners beside the links, and all work on a second runtime** | Chosen |

**Test.** `a_view_or_a_stream_that_never_yields_holds_up_neither_the_peers_threads_nor_its_health`.

**Cost.** Up to three more threads in each peer, and two wake-ups across threads for each request.

**A wrong guess.** Moving the handlers looked like enough. A feed's events are made when its body is polled, which the connection's task does, so bodies are polled on the workers too.
