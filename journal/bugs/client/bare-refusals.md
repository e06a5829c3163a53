# A request that could not be read was refused with no body

**How it showed.** A malformed or oversize request is promised a 4xx status and JSON that says what to change. A read of a key of 100 KB got its status, and an empty body.

**The cause.** hyper refuses by itself a head that is too long or is no HTTP, and no route sees the request. A space in a path, a bad `content-length` and over 100 headers went the same way.
It then hung up with the rest unread, which could lose even the status.

**The fix.** hyper has no hook for that, so `gateway/unread.rs` holds back a write that is all of such a refusal, and sends one with a body. It then reads and drops up to 8 MiB for up to 2 s, so that the caller gets to see it.

**The test.** `a_request_whose_head_cannot_be_read_is_told_in_json_what_to_change` fails without it, and would also fail if hyper changed the words of its refusal.

**What was tried against it.** TLS, a bad request behind 120 others whose answers were read late, a watch, and a flood of 1,500 strangers all held. After a request in HTTP/1.0 that kept its connection, hyper's refusal had other words and went out bare. That is now caught too, and is in the test.

**The cost.** A connection that is refused stays open up to 2 s longer. It counts against the strangers' limit or its token's meanwhile, as any other does.
