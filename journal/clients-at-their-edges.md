# Python and the console misreported a write

| how it showed | the cause | the fix | the test |
| --- | --- | --- | --- |
| A saved booking was repeated under its request key, and was told "Not saved", since the key was "used for a different request" | Python digested `also` in the order of its mapping. An equal mapping may have another order, and a gateway sorts it | Python sorts it too | `test_a_repeat_is_known_whatever_the_order_of_what_it_also_writes` |
| `transact` returned `Done` for a function that was `async` or that yielded, and nothing was written | To call such a function runs none of it, so the transaction was empty | It raises `TypeError` | `test_a_body_that_would_never_run_is_not_called_done` |
| The console said "Nothing changed" of a booking that was saved, and forgot it | The first answer was lost. Another program on the gateway's machine then set 64 KiB of cookies, which every port shares, so the next try was refused before its request key was read | The console's requests carry no cookies | `test_another_programs_cookies_do_not_make_a_saved_write_a_failure` |

**The cost.** A key that is refused as reused is tried once more with `also` in the caller's order, as an earlier version digested it. That is safe, since a key that is in use books nothing more.
A booking that an earlier version saved is known only in the order that it had then.

**What was tried against it.** A booking that the earlier package had saved with `also` out of order was known as a repeat by this one. No test holds that, since this package cannot make such a record.
A load's details and a plan's hours have one order when they are digested, and the command line has no `also`. With so many cookies the console's page itself cannot be loaded again until they are cleared, and its unconfirmed write waits.
