# Python and the console misreported a write

| how it showed | the cause | the fix | the test |
| --- | --- | --- | --- |
| A saved booking was repeated under its request key, and was told "Not saved", since the key was "used for a different request" | Python and the Rust library digested `also` in their caller's order. An equal mapping may have another order, and a gateway sorts it | The library's `book` sorts it for the digest | `test_a_repeat_is_known_whatever_the_order_of_what_it_also_writes`, `a_repeat_is_known_in_any_order_of_also_that_writes_the_same` |
| `transact` returned `Done` for a function that was `async` or that yielded, and nothing was written | To call such a function runs none of it, so the transaction was empty | It raises `TypeError` if the result is a generator or can be awaited | `test_a_body_that_would_never_run_is_not_called_done` |
| The console said "Nothing changed" of a booking that was saved, and forgot it | The first answer was lost. Another program on the gateway's machine then set 64 KiB of cookies, which every port shares, so the next try was refused before its request key was read | The console's requests carry no cookies | `test_another_programs_cookies_do_not_make_a_saved_write_a_failure` |
| The console forgot a saved booking as failed when a proxy answered in JSON | It took any JSON for the gateway's word on the request | The gateway repeats the `Idempotency-Key` header that it has read, and an answer without that settles nothing | `test_an_answer_that_is_not_the_gateways_own_settles_no_write` |
| Any program's second try was told "Nothing changed" if its head could not be read | That refusal spoke for the request, with its key unread | Its `result` is `unknown` | `a_request_whose_head_cannot_be_read_is_told_in_json_what_to_change` |

**The cost.** A request key's row is also held to the digest of `also` in the caller's order, as an earlier version made it (`a_booking_that_an_earlier_version_digested_in_its_callers_order_is_known`).
A booking that an earlier version saved is known only in the order that it had then, and an earlier version knows one of this version's only in sorted order. Neither books again.
A transaction's function that means to return a generator must return a list. A proxy must pass the `Idempotency-Key` header both ways, or the console confirms no write.

**Wrong guesses.** Sorting in Python alone left the Rust library unable to know a booking that Python had saved with the same `also`. Asking whether the function yields missed one that a `lambda` or a decorator wraps.
Sending no cookies closed only one of the ways in which a try is refused unread.

**What was tried against it.** A load's details and a plan's hours have one order when they are digested, and the command line has no `also`. The Rust library's `put`, `add` and `submit` take lists, whose order is part of the request.
With so many cookies the console's page itself cannot be loaded again until they are cleared, and its unconfirmed write waits. A double click, a held Enter key and a form submitted every 2 ms each booked once.
