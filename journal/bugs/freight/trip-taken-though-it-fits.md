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

## What is left

The orders heed `limit_per_day`, and the exact search does not. If its arrangement has too many stops on one day, and none can move by itself, the trip is refused for the limit.
