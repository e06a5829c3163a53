# The console dropped presses, and four smaller faults

**Who found it.** A separate test of the clients, with a real browser.

| how it showed | the cause | the fix | the test |
| --- | --- | --- | --- |
| The Gate was redrawn every 2 s, so Enter or a click could mark nothing, with no word | Answers were compared without their `height`, but with their `block_time`. A shorter poll, which fixed another bug, made that common | Both are left out | `test_a_gate_that_is_read_again_keeps_the_keyboard` |
| "Not before 02:00" booked 01:00, on the night when the clocks skip that hour | The console guessed an offset | Such a time is sent with none, and the gateway refuses it | `test_a_time_that_the_clocks_skip_is_given_no_offset` |
| After nine changes of zone that ended at the first, an appointment was stranded as hours early | It was also compared with the oldest clocks that the plan still lists, which were not its own | Those count only for what was booked under them | `an_appointment_is_not_judged_by_the_oldest_clocks_that_a_plan_still_lists` |
| With `facility_id` for `facility`, a yard's receiver got the firm's own loads | Unknown fields of a new webhook or token were ignored | They are refused | `a_new_port_keeps_the_certificate_and_a_misspelt_field_makes_no_webhook_or_token` |
| `https` with a new port replaced the certificate that devices trusted | It always signed a new one | A change of port alone keeps it | the same |

**The cost.** A program that sends stray fields to those two routes gets 400.
