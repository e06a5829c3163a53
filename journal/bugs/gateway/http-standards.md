# Where the gateway departed from standards

**How it showed.** Other people's software was run against it: nginx, `EventSource`, calendar parsers, `prometheus_client`, schemathesis and openapi-typescript.

| problem | chosen | rejected |
| --- | --- | --- |
| A 503 closes an `EventSource` for good | One layer outside the check of tokens turns it into an `error` event | Doing so in each handler: after a restart in a stall, the check of the token says 503 first |
| A head had no time limit | 30 s from the connection's start, or from a later head's first byte | hyper's timer, which also runs between requests. It would close kept connections, and Python's `http.client` does not send again |
| nginx in front of the plain port makes every caller local | A recipe that calls the TLS port, where `Origin` and the owner's token are treated rightly already | Trusting `X-Forwarded-*`, which a bare `proxy_pass` does not send |
| The `ics` crate folds later lines at 76 octets | Writing the lines, which takes less code than calling it did | Unfolding its output to fold it again |
| 410 from a webhook's receiver | Stop, keep the place, and wait for `resume` | Removing the webhook: one misconfigured proxy would lose changes |
| Replacing a webhook's secret | Both sign for a day. The first secret's digest stays the webhook's name in the log, so a removal still outlasts a restored backup | Removing and adding, which skips what was not yet delivered |
| Patterns for names | Made by asking the parser about each character | A second list by hand. `format: date` for days would change the types in generated clients |
| A reused `Idempotency-Key` gets 409, where the IETF draft says 422 | Left, since the last release documents 409 for a clash with what is stored, and 422 for a bad name, time or door | |
