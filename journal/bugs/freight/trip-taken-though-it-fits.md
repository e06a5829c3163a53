# A trip was `taken` by its own first stop

Found by a separate test of clients' records. Two stops with windows at an empty facility with one door were refused, though both fit.

Stops with windows chose in the order that they were listed, so a wide window took the only start of a narrow one. The window that ends first now chooses first.

Test: `a_trip_is_not_taken_because_a_wide_window_is_listed_before_a_narrow_one`. Cost: none.

## Stops that fit in only one way

A stop that found nothing was then tried first, in up to 32 orders. A search of random trips found three stops at two doors that fit, and that every such order refuses.
Each order also worked out every window anew, so a trip of ten stops that could not fit took 8.5 s to refuse.

Each stop's free times are now worked out once for the search, in one pass over the window's cells. Each start used to check all of its own. If no order fits, `arrangement::arrange` decides exactly: it finds the subsets of stops that fit at each door, and joins those door by door.
Each stop then asks for one start and one door. Backtracking was rejected, since ten stops for nine slots take 9! steps.

Tests: `a_trip_is_booked_though_only_one_arrangement_of_its_stops_fits`, and `stops_are_arranged_just_if_trying_everything_finds_a_way`. Cost: such a trip has no fallbacks, so it reads again if it loses a race.

## The daily limit

Reading found that the orders heeded `limit_per_day`, and the exact search did not. A model of both, run on random trips, gave five stops on three days that fit and were refused. It found none with fewer stops.

The search now finds the subsets that fit on each day and are within its room, and joins the days as it joins doors. That alone would miss a stop that runs past midnight into another's time.
So after such an overlap it searches twice more: with that stop at that door until then, and without. If it has no answer after 2^28 steps, the trip is refused in words that say that it may fit.

To branch on each day that is over its limit was rejected, since nine stops for eight days take 8! searches.

Tests: `a_trip_is_booked_though_few_arrangements_keep_to_the_daily_limit` and `stops_are_arranged_under_daily_limits_just_if_trying_everything_finds_a_way`. Cost: where no order fits, a search for each day in place of one.
