# Tickets and errors that spoke for part of a request

Found by separate tests of the clients, of membership and of clients' records, and by a design review.

| seen | cause | fix |
| --- | --- | --- |
| After a stall, a ticket said "Saved" of a bar that was never made, of half a bulk eviction, or of a row with no door | The ticket was of one of the request's transactions | Such a request is `unknown` with no ticket, and is sent again (`Error::of_one_part`) |
| Python said "Nothing changed" after 500 bookings | A later step's error spoke for the batch | It raises `Undecided` |
| A lifting that was held up undid a later bar | A block orders intents by lot | One handle takes the requests about a broker in turn |
| A `dispatch` token made a bar do nothing | It could write the bar's intent as a plain key | The gateway refuses that key |

Errors were also sorted in several places, and a wildcard made any new variant claim that nothing was written. `client::Kind` is now the one exhaustive classification behind HTTP statuses, rows' results and Python's exceptions.
[It later reached the other interfaces](../gateway/one-ending-everywhere.md).

Tests: `crates/client/tests/federation/endings.rs` and `tests/test_batch_steps.py`. The refused key has no test yet.

Cost: a bar may wait up to 30 s for an earlier one through the same gateway.
