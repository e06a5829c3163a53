# A visit's times were wrong, and one was evicted after its end

**Found by** separate tests of visits, and of what the journal admitted, on real peers.

| how it showed | the cause | the fix | the test |
| --- | --- | --- | --- |
| An eviction that a stall held up ended a visit 75 s after that was over | It gave the seats no deadline but a hold's | Its deadline is the visit's end. `evict-all` takes the earliest end in each transaction, and reads again if that passes | `an_eviction_that_is_held_up_until_a_visit_is_over_spares_that_visit` |
| Correcting an arrival made the completion look entered late, and dropped its reason | The correction restates the completion, and readers dated that anew | A restated completion keeps its record | `an_arrivals_time_is_corrected_after_the_door_is_rebooked` |
| A visit was completed three minutes before it arrived | A stated time may be five minutes ahead, for a fast clock, and a completion with no time was not held to that | Readers take no stated time for later than its block | `a_fast_clock_at_the_gate_puts_no_arrival_after_its_completion` |

The last two are in the readers, so they mend stored visits too, and change no sequence or version.

**Rejected.** Capping the time in the owner's gateway. Its knowledge of the log's clock lags, so a true time of a second ago would have been changed.

**A regression,** which a separate test of the fix found: a fast clock's correction of an arrival fell after the capped completion, and so took that back. Such a correction is now refused.

**Cost.** `evict-all` gives up, and says what remains, after eight late transactions.
