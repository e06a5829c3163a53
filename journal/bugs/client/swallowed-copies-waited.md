# Swallowed transactions waited, though their client had found a proxy that works

**Who found it.** `as_an_epoch_begins_literal_bookings_commit_within_five_seconds_though_66_seats_withhold_all`, whose p99 went from 4,748 to 5,323 ms with [the changes for slow links](../consensus/large-write-on-office-uplinks.md).

**How it showed.** The slowest bookings were all of one client, whose first three proxies swallowed. It had receipts from a fourth after 3.2 s. Its first transactions then waited 2 s more, and some went to newcomers that swallowed too.

| cause | fix |
| --- | --- |
| The retry budget was spent, and a copy counts as overtaken only by one that was sent two whole trips later | An overdue copy is also free to resend once any later copy has got through, if its own proxy has sent no receipt since and set no limit. That is not so in a stall, nor at a proxy that tells of an overload |
| One skipped round makes a working proxy seem silent, and so it ranked below any newcomer | A further copy goes first to a proxy that has sent receipts within 5 s, is not broken, and has room. First copies still try the newcomers |

These are simulated p99s in seconds. On seed 1 the first fix alone gives 4.44, and the second alone 4.90.

| seed | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 | 13 | 14 | 15 | 16 | median | over 5 s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before the changes for slow links | 4.75 | 4.91 | 3.38 | 2.20 | 2.76 | 4.75 | 4.35 | 4.43 | 4.48 | 6.80 | failures | 4.25 | 6.13 | 4.93 | 3.42 | 4.95 | 4.61 | 3 |
| with them | 5.32 | 4.77 | 2.50 | 2.83 | 3.30 | 7.70 | 4.08 | 4.53 | 5.34 | 5.89 | 6.64 | 6.38 | 5.72 | 3.49 | 3.00 | 4.86 | 4.81 | 7 |
| with both fixes | 3.80 | 4.93 | 2.40 | 2.25 | 2.33 | 6.57 | 3.69 | 3.41 | 5.18 | 5.96 | 7.04 | 3.26 | 5.96 | 1.86 | 2.57 | 3.89 | 3.75 | 5 |
| tried: the same, but a silent proxy still ranks last | 4.69 | 4.92 | 2.28 | 2.25 | 2.33 | 4.99 | 3.68 | 3.23 | 5.22 | 5.28 | 8.04 | 2.78 | 3.64 | 2.12 | 2.48 | 3.89 | 3.66 | 3 |

Sixteen seeds do not tell the last two apart. We kept the former, since in the latter seed 1's oldest transactions still went to a newcomer that swallowed them.

**Wrong guess.** That withholding leaders had gained time from the seats' patience with uploads. With that patience turned off, the p99 was the same to the millisecond, and with it the log was 0.15 s ahead of the earlier run.
The two runs part by a millisecond in round 8, before any skip. We did not trace which change does that.

**The cost.** A proxy that is only slower than the others may have a transaction sent again that the budget would have held back. A liar that sends receipts of others' transactions draws one further copy of each.

**Tests.** That load test, unchanged, and `a_further_copy_goes_to_a_proxy_that_has_brought_receipts_though_it_has_been_late`.

## What is left

On each of the five seeds that still miss the limit, one new client had no receipt for its first 3.4 to 7 s. It replaces a proxy only when all three are silent and a copy is eight blocks old, and then one at a time, so that a stall does not make all clients dial at once.
We did not change that. `a_new_client_whose_proxies_all_swallow_books_within_five_seconds` shows it, as an expected failure.
