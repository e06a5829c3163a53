# The console called holds and requests booked

**Who found it.** A separate test of the console, in Chromium on four real peers.

**How it showed.** The news, a history and a sheet's tags said "booked" of a hold or a request, and "evicted" of a request that was declined. No lapse was told.

**The cause.** The words came from the change alone, which is `booked` for all three.

**The fix.** `changeInWords` also takes the state, and whether the revision before was a request. A lapse has words of its own.

**Tests.** `test_a_request_is_not_called_booked_nor_its_refusal_an_eviction`, `test_a_sheets_hold_is_tagged_so_and_has_one_field_for_its_notes`, `test_a_hold_and_its_lapse_are_in_the_news_and_the_history`.

**The cost.** None. A declined request's tag and notice [were mended later](../freight/declined-called-evicted.md).
