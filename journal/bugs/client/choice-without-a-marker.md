# A choice committed with no marker, and its caller panicked

**How it showed.** A Rust program called `Tx::choose` twice in `Request::transact`, or gave `offer` fewer results than choices. That worked until a rival won the first choice. The second then committed
with no marker, so its request key could take effect again, and the library panicked where it should have said "booked".

**The cause.** Each result puts the marker into its choice, and nothing held the number of results to the number of choices. The library's own bookings, and freight's, always have as many.

**The fix.** `once` refuses such a body before anything is signed. Under a request key that refusal is stored like any other. It costs nothing.

**The test.** `a_body_that_makes_more_choices_than_it_has_results_is_refused_and_books_nothing`.

**What was tried against it.** 200 calls of `offer`: 0 to 3 choices with 0 to 4 results, with and without a request key, and a rival that won any number of the first choices, before the body or after it.
None panicked. A call booked one choice if it succeeded with one left, and otherwise none. Each repeat under a key ended as its first call did.
