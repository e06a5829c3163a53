# The least token could stop its peer, and revoking it freed nothing

**How it showed.** A token of scope `metrics` held 3,000 connections, which stayed open after `token revoke`, and the peer ran out of files.

**The cause.** A connection that had once shown a token was never counted again.

**The fix.** A connection takes a place in the share of the first token that it shows. All tokens have a quarter of the limit on files, and 16,384 places at most.
Each may hold as many as are still free, and always one. The bodies of requests are shared in the same way, as they arrive, out of 512 MB.
Once its token is revoked a connection is a stranger again, and strangers have an eighth of the files on loopback and a sixteenth over TLS.

**Tests.** `a_token_that_only_sees_metrics_cannot_take_the_peers_files_nor_keep_them_once_revoked`, `a_token_that_holds_back_long_bodies_is_refused_more_and_keeps_no_other_token_out`.

**Tried against it.** With a sixteenth on loopback too, and a limit of 1,024, a program that opened 120 connections before it used any lost 57 of them with no answer
(`a_program_can_open_all_of_its_tokens_connections_before_it_uses_any`).

**A bug that the fix brought.** In the outside check's `keys-16`, with seed 150, a flooded gateway hung up on 17 calls that had a good token. A request over its token's share waited in the strangers' queue,
which answers 200 a second, and newer connections displaced it before its turn. Nothing of such a call was saved, but its caller could not know that. Now a request with a good token never waits there, so it is refused at once.
Tokens' requests were never limited in rate, and their refusals now are not either.
`a_token_with_too_many_connections_is_refused_without_waiting_behind_strangers` fails without that. So does `outside/keys/cases/dropped_in_overload.py`: of 12,000 calls, 6,612 had no answer, and now none.
A first form of that case, with `flood.py` at a gateway that was cut off, did not show the bug. A connection that has no place can still be displaced while it is idle, or before its request is read.

**The cost.** One token can have at most an eighth of the files: 512 connections where the limit is 4,096. A request on one more is answered with 503.

**Also considered.** Charging a body by its stated length would count each chunked one as the longest.
Closing a revoked token's connections at once would race with a caller's next request, which should hear 401, and a proxy may carry several tokens on one connection.

**Answers that were not read** were bounded only by connection, so a token of scope `read` could have a peer hold thousands of long ones. An answer of over 64 KB is now charged to its token's share of the same 512 MB, until it has been taken.
A read that finds no room is told 503. A write's answer is charged and never refused, since its caller must hear it. With 200 unread listings of 5.8 MB a peer took 1.2 GB before, and 370 MB after. That costs one more copy of each long answer. The tests are
`a_token_that_holds_its_share_of_memory_is_refused_long_reads_and_no_other_token_is`, which fails without it, and `a_long_answer_is_paid_for_until_it_is_read_and_only_a_reads_is_refused`.

**Tried against that,** with one real peer. Long listings, histories and calendars came whole, with their lengths, and `HEAD` gave the same lengths. So did a key's value over HTTP/1.0 and in a pipeline. HTTP/2 is not served.
Bookings' answers of 167 KB came whole, with a request key and without. A token that left 47 listings unread was refused long reads, and a booking before it was acted on. Its share was free once it hung up, and idle connections held none.

**Watches, answers that were still being made, and the answers to writes that came together** were then still bounded only by connection. They now draw on the same 512 MB.

| what | how it is charged | when there is no room |
| --- | --- | --- |
| a read's answer, while it is made | by the bytes that the client has handed its handler | the handler is dropped, and the caller is told 503 |
| a stream's next events | likewise, and by each event's length | the stream ends with an `error` event, and can be resumed |
| what a watch or a feed keeps between events | by its rows or its facilities | likewise |
| a write's long answer | by its length | once the token alone holds all 512 MB, the caller is told 504 |

A request may hold 64 KB whatever else its token holds, and is refused only for what *other* requests hold. So one listing can still be of any length.
Two other designs lost on paper. A few turns for each token would hold fresh reads, which wait for a block, to five a second for each turn. An estimate for each route would be too low for a flooded day and too high for all others.
The tests are `a_tokens_watches_are_charged_for_the_rows_that_they_keep` and `the_answers_to_writes_that_came_together_are_bounded`.

**What is left.** The charge is an estimate: a handler may drop what it has fetched, or expand it sixfold in JSON. A feed's polls of plans run in tasks of their own, and are not counted.
