# An open console sent its token to whoever took the port

**How it showed.** A console that was left open asked for the status each second, with the owner's token, and so gave that to another user who listened on the stopped peer's port.

**The cause.** On loopback a browser cannot tell the gateway from anyone else who has its port.

**The fix.** The console sends a token once, at sign-in, and keeps a session in its place: the token's digest, and a hash of that with a secret that only the running peer has.
By the time that anyone else can have the port, the session is worth nothing. Over TLS the certificate says who answers, so the token is kept as before.

**Tests.** `test_another_user_who_takes_a_stopped_peers_port_is_not_sent_the_consoles_token`, `test_what_a_browser_keeps_on_loopback_is_of_no_use_once_the_peer_has_restarted`.

**The cost.** On loopback, each restart of the peer signs its consoles out. A write that was unconfirmed goes on after the next sign-in.

**A wrong guess.** The page could keep the token, and have the gateway prove itself first. But whoever has the port also serves the page at its next load, and can then read all that it keeps.

**What is left.** Someone who signs in while another user has the port gives that user the token. So does a program that calls then.
`test_signing_in_while_another_user_has_the_port_does_not_give_that_user_the_token` shows it. Only a certificate would let a browser tell.
