# An honest move was said to break the horizon

**Found by** a separate test of freight.

**How it showed.** A move to a later start with the same end got `breaks`: "too far ahead".

**Cause.** Such a move makes no claim, so the new start was held to the old claim's date.

**Fix.** It breaks nothing if the claim's own start was allowed when it was made, and the present start when it was moved.

**Test.** `offers::a_move_that_only_shortens_…`.

**Cost.** None.
