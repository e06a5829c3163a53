# A sync undid an owner's move or eviction, or hid it behind exit code 0

**Found by** separate tests of a working week and of freight's rules. Each test is in `tests/test_stops_and_owners.py`.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| The owner moved a truck from 08:00 to 13:00. A new length, or a dispatcher's change of door, put it back | Only the very request that the owner had overruled was heeded, and only until the holder's next change | What an owner has moved an appointment from stays refused until someone asks for it again | `test_the_owners_move_outlasts_other_changes`, `test_the_owners_choice_of_door_outlasts_a_new_length` |
| A stop booked the time of a dispatcher's booking that the owner had just evicted | Evictions were looked for only if the stop had never had a row | They count if they follow the booking of the stop's last appointment | `test_an_eviction_of_a_dispatchers_booking_stays`, `test_a_stop_keeps_its_door_if_the_next_facility_has_evicted_it` |
| A sync exited with 0 for a truck that was stranded, or moved by five hours | The code went by results alone | Such a row has `out_of_step`, and counts as taken | `test_a_stop_that_is_moved_or_stranded_needs_a_dispatcher` |

**Cost.** The log does not say whether a holder's move came from a sync or from a dispatcher. So a TMS that goes from the overruled time to a third, and then back, must ask for `rebook`.

**A wrong guess.** The height of the stop's row would date an eviction more simply, but a fence rewrites that row.
