# The TypeScript client

**Problem.** A generated client alone is not safe. It takes a lost connection or a proxy's 502 for a failure, and its caller then books elsewhere.

| choice | why | weighed, and not built |
| --- | --- | --- |
| `openapi-typescript` and `openapi-fetch`, with one middleware for all writes | Only types are generated, and a new route needs no code | A method for each route repeats some 60 routes by hand |
| `src/schema.ts` is committed, and a test compares it with a real peer's document | Packing the client needs no Rust, and a change of the interface shows in review | Generating it at each build needs a running peer |
| An unknown outcome is thrown | `if (result !== "booked")` cannot then take it for a refusal | Returning it, as HTTP does |
| `eventsource-parser` under a loop of our own | The loop must send a token, notice silence, obey `Retry-After` and outlast a 502 | `EventSource` does none of those |
| One gateway for each client | A token belongs to one gateway. Keys and event ids work at any, so a caller can still fail over | A list of gateways and tokens |

A `displaced` event has no id, and comes before its `changes`. A cut between the two would repeat it, so the client holds it back until the `changes` arrive.

One worry proved wrong: that a new request key for each run would make a spreadsheet book twice. Its rows still answer `already`, and a test holds that.

The type check and the 20 tests take 18 s on three busy cores. Real peers do not send `Retry-After` on cue, so a scripted server tests that, and answers that break off.
