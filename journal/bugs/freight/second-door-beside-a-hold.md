# A firm booking took a second door beside its own hold

**Found by** a separate test of repeats. A load was held, and then booked with no request key for the same time. It had two doors.

**Cause.** A hold is rightly no repeat of a firm request, since it will lapse. A batch's row was then refused, and a single booking went on. We took that for a bug, since a caller who wants two doors has the request key to say so.

**Fix.** Every request that looks for twins is refused beside a hold that would otherwise be its twin. The refusal names the hold.

**Test.** `a_firm_booking_with_no_key_gets_no_second_door_beside_its_loads_hold`.

**Cost.** A program that booked first and then cancelled its hold must confirm the hold, or give a key.
