# A liar's receipts and answers filled a client's memory while they waited for their header

**How it showed.** One peer's messages took hundreds of megabytes of a client's memory in each test, which is all that the liar sent. At the largest size of a message, 256 receipts would have taken 16 GB. A gateway is such a client.

**The cause.** A proof cannot be checked before its header, and a liar holds that back: it names a true header with nothing that ties it to the client's, and is then silent for three seconds at each question.
Receipts, which need no question, were bounded only by their count. Answers were bounded only by the count of callers.

**The fix.** Both are charged to their sender by what they take once decoded. Receipts have 8 MB, and any more are dropped, as the 257th always was. Answers have 32 MB, or one alone if it is larger, and any more count as "busy", so the question is asked again.
An answer of under 32 KB, or whose header is known, is never turned down.

**Tests.** `receipts_that_wait_for_a_liars_header_do_not_fill_a_clients_memory` and `answers_that_wait_for_a_liars_header_do_not_fill_a_clients_memory`. Both failed before. Neither runs over sockets.

**The cost.** An honest peer's answers are fetched again if over 32 MB of them wait for one header. No encoding changes. A program with a transport of its own gets the bound through `Inbox::heard_encoded`, and not through `Inbox::heard`.

**Tried against it,** by reading. The room is each peer's own, so a liar uses up no one else's. Each liar that is asked can still have its 32 MB, or one message, kept until another peer answers.
The receipts of a full block take under 4 MB. Pieces are checked as they come, and catalogs before they are kept.

**A wrong guess.** The first test of answers handed over dozens at one instant, before their callers could run, and those took 299 MB with the fix. It now gives each 10 ms, as the test of receipts does.
An answer is not charged until its caller has taken it, since a caller that had paused would then keep an honest peer's room from all others.

## An archivist

Outside the pool it kept one unchecked part of the registry for each vault that it was looking up, decoded, until the log reached a height that the liar named or the next member answered. Twenty of 2 MB took 1,149 MB.
They now wait as bytes, so a liar must send all that it has kept. That costs an encoding and a decoding for each look-up, which were not measured.
`liars_records_of_vaults_do_not_fill_an_archivists_memory_while_they_wait_for_a_header` failed before.

By reading, its waiting parcels are bounded by their encoded bytes, and take up to eight times those, or 128 MB in the pool. That is unchanged.
