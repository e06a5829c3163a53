# A trip was `taken` by its own first stop

Found by a separate test of clients' records. Two stops with windows at an empty facility with one door were refused, though both fit.

Stops with windows chose in the order that they were listed, so a wide window took the only start of a narrow one. The window that ends first now chooses first.
Stops still choose one at a time. So windows at one facility that differ in length or in doors can be refused, though some other arrangement fits.

Test: `a_trip_is_not_taken_because_a_wide_window_is_listed_before_a_narrow_one`. Cost: none.
