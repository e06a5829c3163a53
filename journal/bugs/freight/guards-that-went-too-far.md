# Guards and orders that broke what release 9647447a did

Found by separate tests of the fixes for requests, sheets and offers.

| seen | cause | fix | test |
| --- | --- | --- | --- |
| A second truck's trip was told that its stops no longer stand | Any own claim at that start counted as an earlier try | It must be of that load, and be gone or be as the stop describes | `a_second_trucks_trip_may_have_the_same_start_and_as_many_pallets_of_one_order` |
| `"A" side,Ramp,Gate 53"` made one door | A quote that was closed within the name stayed open | Only an unpaired quote opens | `a_quoted_word_and_a_later_inch_mark_do_not_join_doors` |
| Details such as Load and Day refused a sheet | Two names of columns made a second header | A row that looks like a booking is none | `a_row_whose_details_are_names_of_columns_is_no_header` |
| A year in a title refused a sheet | `2027` is a time too | A mere number is a time only beside a day | `a_number_in_a_title_or_a_note_is_no_time` |
| A row got a second door once its driver and its window or hold were corrected | An id shows only the very request that made it | A window gets no start after an appointment of its load that it may have booked | `a_row_gets_no_later_door_once_its_window_or_its_hold_is_corrected_too` |
| A row that names a door was `taken` at an empty facility | A window's length ranked before its doors | Doors rank first | `a_window_that_needs_one_door_goes_before_a_shorter_one_that_any_door_will_do_for` |
| `appointment list` failed at a gateway of 9647447a | It always sent `partial` | It asks again without | `a_list_is_asked_for_whole_only_if_the_gateway_has_no_partial_ones` |
| A dry run was about 20 times slower | To spare its refusals a proof of freshness, it had stopped reading under a lease | It has the lease again, and its refusals still need no proof | None, since it is speed alone |

For the corrected row, trying every end of the window against the id was thought of first. That is thousands of hashes for each row. The slow dry run was first put down to reading each row's owner twice. To read it once gained nothing.

Cost: in a list of doors, a name with a comma must double a quote that comes before that comma, or it is two doors, as in 9647447a.
A row is refused if its window would start after its load's other visit within that window, and a request key or another window booked that visit. The message names the visit.
A trip with pallets and no key reads the broker's appointments at its stops' starts.
