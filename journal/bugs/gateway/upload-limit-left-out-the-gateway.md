# A peer's gateway did not keep to `upload_kb_per_s`

**Who found it.** A separate test of the remaining promises.

**How it showed.** With a limit of 100 kB/s, a peer sent about 1,000 while its gateway booked a sheet.

**The cause.** The limit belonged to one key's links, and the gateway's client has links of its own.

**The fix.** `links::Limit` is a handle, which the peer shares with every client in its process. What those keys send to each other is not counted, since it takes none of the uplink.

**The cost.** A sheet that is booked through a limited peer now takes as long as the limit demands.

**Test.** `links`: `keys_that_share_a_limit_are_held_to_it_except_towards_each_other`. On real peers, `outside/run upload-limit`.
