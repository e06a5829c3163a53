# `stop` hung up on open calls

**How it showed.** A booking that was under way when its peer was stopped got no answer, so its caller could not tell whether it was saved.

**The cause.** On a signal the peer left the log and exited, and nothing told the gateway.

**The fix.** The gateway first drains: new calls are told 503, streams end, and each connection that has shown a token is closed once its answer is written. Only then does the peer leave, since the open calls may need its seats.
The wait ends after 5 s or at a second signal, and `stop` now kills after 10 s and not 5. Strangers' connections are not waited for.

**Also considered.** Closing the listeners first is the usual way. But the peer's folder would still say that it listens there, so another user could take the port and be sent tokens.
Waiting out the gateway's whole patience of 30 s would only help while the log is stalled, which is just when an operator restarts peers.

**Test.** `stop_lets_an_open_call_finish_and_refuses_new_ones`.
