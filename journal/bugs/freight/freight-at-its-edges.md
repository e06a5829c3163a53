# Freight's input at its edges

| how it showed | the cause | the fix | the test |
| --- | --- | --- | --- |
| A calendar was empty for a name that was spaced otherwise, or mistyped | The feed compared names in a way of its own | It looks the facility up, so an unknown one is 404 | `a_calendar_finds_its_facility_however_that_is_spaced` |
| A calendar left out an appointment that was up to 14 hours short of 60 days ahead, or 12 short of a week ago | Its days were counted from the date in UTC, and appointments are listed by their facilities' dates | It reads one more day at each end | `a_calendar_reaches_a_week_back_and_sixty_days_ahead_in_every_time_zone` |
| An appointment that reached into the year 9001 was confirmed and then not found, or its request panicked | Only its start in UTC was held to the years that can be read | An appointment must end before 9000 | `the_last_day_that_can_be_booked_loses_no_appointment`, `the_last_day_that_can_be_booked_makes_no_request_panic` |
| A whole number of 21 digits in a load's details was saved rounded | It is parsed as a float | A float of 2^63 or more is refused, with the advice to quote it. Loads that were sealed before still open | `a_large_number_in_a_loads_details_is_kept_whole_or_refused` |

**The cost.** One more read for a calendar of one facility, and two more folders for any. A fraction still keeps only a float's 17 digits.

**What was tried against it.** A number of 18 digits was kept whole, and the console then showed it rounded, since a script's numbers have 53 bits. The console now keeps its digits:
`test_a_long_number_in_a_loads_details_is_shown_whole`. By reading, negative and nested numbers are refused as the others are, and a move is held to the same last year as a booking.
