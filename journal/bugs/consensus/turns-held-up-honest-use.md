# Turns held up honest use

**Who found it.** A separate test of plain keys, on real peers, before [turns](../../decisions/turns.md) were released.

| how it showed | cause | fix |
| --- | --- | --- |
| Additions to several counters stood still for 20 blocks, again and again | Each lost key was given apart, so two holders waited for each other. And nearly every contender asked | A turn covers all that a transaction writes, or nothing. It holds up its signer's other requests too, unless they want a turn. A client asks only after 4 s |
| After a stock had sold out, an idle federation was "overloaded" for 6 to 10 s | The last holder had nothing to write, and only a write ended a turn. `submit` did not retry `Full` | The holder's next try ends the turn, even if it loses. A client gives back keys that it no longer writes. `submit` retries `Full` |
| A far gateway starved at a counter in its broker's own namespace | Only shared keys got turns | Every key does |

**Tests.** These fail without the fix. `protocol`: `a_turn_covers_all_that_its_transaction_writes_or_nothing`, `a_turn_ends_with_its_holders_next_try_even_if_that_writes_nothing` and
`a_key_in_a_brokers_own_namespace_gets_a_turn`. `client`: `a_transaction_with_its_callers_reads_waits_for_anothers_turn_to_end` and
`a_turn_is_asked_for_only_after_seconds_and_given_back_if_there_is_nothing_to_write`.

## Cost

Eight gateways added to shared counters, with the default site delays, on a busy machine. The fix was a test build, run twice beside a release build with no turns. The first rule was run once, earlier.

| each adds to | rule | done | unknown | p50, s | p99, s | longest gap in blocks |
| --- | --- | --- | --- | --- | --- | --- |
| 3 of 6, for 50 s | no turns | 343, 348 | 3, 8 | 2.2, 2.0 | 23.3, 29.2 | 2 |
| | first rule | 84 | 21 | 10.6 | 30.1 | 22 |
| | fixed | 289, 272 | 0, 1 | 4.0, 4.3 | 13.1, 14.7 | 4 |
| 2 of 4, for 60 s | no turns | 464, 459 | 1, 3 | 1.5, 1.5 | 14.6, 11.7 | 2 |
| | first rule | 206 | 3 | 3.6 | 14.1 | 19 |
| | fixed | 370, 464 | 0, 0 | 2.0, 1.6 | 7.9, 7.3 | 3 |

So fewer requests fail and the slowest are quicker, but up to a fifth fewer are done. A starved gateway now waits about 5 s. To give back a turn takes one transaction.

We did not try turns only for transactions of one key. That would bring back the rows with no turns, with their failures. Nor did we try a longer wait: additions that queue behind a losing one are refused after 7.5 s.
