# Clients stayed with proxies that swallowed

**How it showed.** `as_an_epoch_begins_bookings_commit_within_five_seconds_though_66_seats_withhold_all` had a p99 of 5,550 ms. On seeds 3, 5 and 6, 8 to 16% of the bookings failed while the log ran well. One client sent 78 copies and had no receipt.

| cause | fix |
| --- | --- |
| A stall gets the working proxies blamed for late answers to questions. They then ranked below a newcomer, which swallowed 20 transactions | Blame does not count against a proxy that has sent receipts within 5 s |
| A stall leaves the timeout at 2 to 3 s, and a copy counted as overtaken only after two of those | A copy is overdue, and free to resend, once another gets through that was sent two of its own trips later |
| Proxies were replaced out of turn only when one transaction had tried them all. With no receipts, the retry budget never paid for that | They are also replaced once all are silent and a copy is eight blocks old |

These are simulated p99s in ms. Each row adds to the last.

| | seed 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| [proofs stay late for a second](../../decisions/shared-freshness.md#the-load-tests) | 4,632 | 8,190 | | | | |
| the first fix | 3,943 | 4,793 | failures | 4,449 | failures | failures |
| the second | 3,897 | 3,899 | failures | 4,037 | failures | failures |
| the third | 3,897 | 3,899 | 4,288 | 4,037 | 4,885 | 4,498 |

**Tried, and dropped.** Ranking an untried proxy lower, and capping the timeout at three times the last trip. Neither gained on seeds 1 and 2.

**Tests.** `a_busy_client_leaves_proxies_that_all_swallow_before_any_booking_fails` and `a_proxy_that_brings_receipts_keeps_the_work_though_it_was_late_with_an_answer`.

**What is left.** Where liars tell every lie, the first ten seconds still miss the limit, and seeds 1 and 2 got worse: they had p99s of 5.8 and 8.1 s, and then 1% or more of their bookings did not succeed. On seed 1 those were refused, and after later merges it had a p99 of 6.4 s.
