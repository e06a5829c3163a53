# One search, one calendar or some batches took the peer's memory

**Found by** separate tests at the limits of load and of data, and one of real networks.

| how it showed | cause | fix |
| --- | --- | --- |
| A first search with an empty answer took 5.9 GB among 815,000 appointments, and the stranded list 1.8 GB among 320,000 | Every story in the range was read before the filter and the limit were applied | Lists, reports and an owner's look-up with no day read by strides |
| 200 dry runs of 4 KB took over 2 GB | A write was charged only for its body | A batch reserves its rows times its weeks first. All that a write reads outside its transaction is charged too |
| Other tokens' bookings got 503 during one calendar | One answer could count for all of the 512 MB, and a body had none of the 64 KB that a read has free | A calendar streams. One request counts for half at most, and a short body is never refused |
| Vanished devices used up a token's connections, and their cut uploads its memory | The gateway sent nothing on an idle connection, so the kernel never noticed | TCP keep-alives, and a limit on a body's silence |

[The decision](../../decisions/what-a-request-may-cost.md) has the design, its costs and what is left.

**A wrong guess.** That a request which has sent nothing can be told by its own task. A sync sends from other tasks, so they now share one record of sending.

**Tests.** `a_list_that_finds_nothing_holds_no_more_among_three_times_as_many_appointments` in the client's tests, `a_caller_that_has_vanished_is_probed_for` and `a_request_that_has_computed_for_long_holds_up_no_booking` in the gateway's,
and in `tests/test_long_requests.py` those of long answers and of batches.
