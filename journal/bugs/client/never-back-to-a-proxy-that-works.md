# A transaction never went back to a proxy that had begun to work

**How it showed.** `a_busy_client_leaves_proxies_that_all_swallow_before_any_booking_fails` had two bookings end as unknown after 10 s, while the same client's newer bookings got through.

**Cause.** Both had been given to two honest proxies whose batchers swallowed. Those proxies gave them back, turned to other batchers, and brought receipts from then on.
But a transaction went to no proxy twice until it had been to all, and the client kept drawing new ones. So each went on to two liars, at up to 3 s each.
The rule was older than the change that showed it, which only gave this seed other draws.

**Fix.** When a copy is overdue, a proxy may have the next one though it has been tried, if it holds no copy and has sent receipts since the overdue one left. Each proxy is forgiven once for a transaction, or two liars could pass it between them for good.
No more copies are sent than before. A liar that serves others and refuses one transaction late can now cost that one two waits, and not one.

These are the simulation's p99s in ms, in a federation's first ten seconds with 66 faulty seats:

| rule | seed 5 | seeds 1 and 3 |
| --- | --- | --- |
| before | 8,077, and two failed | 2,343 and 5,062 |
| **forgive a proxy that holds no copy** | 7,040, and none failed | the same |
| forgive one that still holds a copy too | 6,692, and none failed | 2,343 and 5,055 |

The last would give a silent liar two turns, for little gain. On seeds 2, 4 and 6 to 11, the chosen rule changed no p99. The worst of those is 9,634 ms, on seed 8, so a client can still come close to failing.
