# A liar's receipts and answers filled a client's memory while they waited for their header

**How it showed.** One peer's messages took hundreds of megabytes of a client's memory in each test, which is all that the liar sent. At the largest size of a message, 256 receipts would have taken 16 GB. A gateway is such a client.

**The cause.** A proof cannot be checked before its header, and a liar holds that back: it names a true header with nothing that ties it to the client's, and is then silent for three seconds at each question.
Receipts, which need no question, were bounded only by their count. Answers were bounded only by the count of callers.

**The fix.** Both are charged to their sender by what they take once decoded. Receipts have 8 MB, and any more are dropped, as the 257th always was. Answers have 32 MB, or one alone if it is larger, and any more count as "busy", so the question is asked again.
An answer of under 32 KB, or whose header is known, is never turned down.

**Tests.** `receipts_that_wait_for_a_liars_header_do_not_fill_a_clients_memory` and `answers_that_wait_for_a_liars_header_do_not_fill_a_clients_memory`. Both failed before. Neither runs over sockets.

**The cost.** An honest peer's answers are fetched again if over 32 MB of them wait for one header. No encoding changes. A program with a transport of its own gets the bound through `Inbox::heard_encoded`, and not through `Inbox::heard`.

**Tried against it,** by reading. The room was each peer's own, so a liar used up no one else's. But each liar that was asked had as much, [which is now fixed too](#many-liars).
The receipts of a full block take under 4 MB. Pieces are checked as they come, and catalogs before they are kept.

## Answers that no caller had taken yet

**A wrong guess.** The first test of answers handed over dozens at one instant, before their callers could run, and those took 299 MB with the fix. We blamed the test, and gave each 10 ms.
But the gap was real: an answer was not charged until its caller took it, and a caller may be busy or paused for any time.

Now 32 MB of a peer's large answers may wait for their callers, or one alone. The oldest give way, and their callers ask again. If the newest did, a paused caller would keep an honest peer's room from all others.
This room is apart from that of answers which wait for a header. Otherwise those could crowd out the roster that they wait for.

`answers_that_a_liar_sends_before_their_callers_can_run_do_not_fill_a_clients_memory` is the test's first form, and took 294 MB before.
`true_answers_are_all_had_though_they_come_in_bursts_and_other_callers_have_paused` holds the other side, and fails if the newest give way. The cost is an allocation for each answer, which was not measured.

## Answers about later epochs

A client that walks asks one peer for ten epochs' headers and rosters at once, and kept each answer whole until the earlier epochs had come. A liar held back one roster, and padded the other 19 answers to 32 MB, which took 672 MB.
Now only the header or the roster is kept, and both are small. `answers_about_later_epochs_do_not_fill_a_clients_memory_while_a_liar_holds_back_a_roster` failed before.

Each of these tests now has a process of its own. Side by side, one's peak counted against another, or hid part of it.

## Many liars

**How it showed.** Each liar had room of its own: 32 MB of answers that waited for a header, 32 MB that waited for their callers, and 8 MB of receipts. One liar took 41 MB, and four took about 140.

**The fix** (`client/room.rs`) replaces the rooms for answers that are described above. Each of the three kinds now has one room of 32 MB for all peers, and a peer's receipts still have at most 8 MB of theirs.
The room owns the message, so it can take that back from a caller that is waiting. The newest message always gets in, and the peer that has most gives up its oldest.
A caller whose answer has gone still fetches the header, and then asks again. An answer of under 32 KB, or whose header is known, takes no room while it is checked, and an answer to no question takes none at all.

That alone would let many liars, each with a little, push out one large and true answer every time. So the peers that have lost a message stand in line, in the order of their first losses.
The first in line has one message spared for up to three seconds, which is as long as a question about the log may take, and then leaves the line. No liar gets a second turn before an honest peer that is in line has had one.
A room thus holds at most 32 MB, the newest message and the one that is spared.

**Tests.** `many_liars_answers_take_no_more_of_a_clients_memory_than_ones` failed before. `the_largest_answer_is_kept_in_its_turn_though_liars_fill_the_room_whenever_it_waits` fails without the line.
Receipts and untaken answers go by the same rule, whose own tests are in `room.rs`, but were measured with only one liar.

**The cost.** Honest peers share the 32 MB too, so with more than that waiting, answers are fetched again, and transactions whose receipts gave way are sought once they are overdue.
Under attack, an answer that is the largest and also needs a question for its header can be put off by three seconds for each liar. A lock and an allocation for each large message were not measured. No encoding changes.

**Tried against it.** 200 callers at once listed a megabyte each through a real gateway, four times over and beside bookings. All 800 were answered, with a median of 0.4 s and at worst in 3.3 s, both before and after.
By reading, nothing that a room holds has a place in a room, so no drop takes its lock twice. Liars can make an honest peer's largest receipts give way, which delays those bookings and loses none. That was not run.

## An archivist

Outside the pool it kept one unchecked part of the registry for each vault that it was looking up, decoded, until the log reached a height that the liar named or the next member answered. Twenty of 2 MB took 1,149 MB.
They now wait as bytes, so a liar must send all that it has kept. That costs an encoding and a decoding for each look-up, which were not measured.
`liars_records_of_vaults_do_not_fill_an_archivists_memory_while_they_wait_for_a_header` failed before.

Its waiting parcels were bounded by their encoded bytes, and kept decoded, so a liar's empty pieces took 121 MB in a room of 16. They too now wait as bytes, and are decoded one at a time when they are checked.
That costs an encoding and a decoding for each, which were not measured. `a_liars_parcels_of_empty_pieces_take_no_more_memory_than_their_room` failed before.
By reading, pieces that were decoded once decode again, so no honest parcel is lost by it.
