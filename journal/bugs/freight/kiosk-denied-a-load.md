# A kiosk proved that a booked load had no appointment

**Found by** a separate test of membership.

**How it showed.** A search by load at a kiosk with no grant gave "0 in all (proved complete)".

**Cause.** A load that could not be opened counted as no match.

**Fix.** A search that meets such a load is refused, unless the program has its broker's present key.

**Test.** `a_kiosk_that_can_open_no_load_refuses_a_search_by_load`.

**Cost.** One read, only if a load cannot be opened.
