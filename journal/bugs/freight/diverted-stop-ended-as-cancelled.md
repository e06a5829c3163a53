# A feed's last word on a diverted stop was "cancelled"

**Found by** a week of use, tried as a new user would. A TMS that went by load and stop ended with 65 booked stops as cancelled.

**Cause.** A stop that goes to another facility books one appointment and cancels another in one transaction. Feeds and webhooks ordered those by id, which is at random.

**Fix.** Within a transaction, endings come first. It costs nothing.

**Test.** `a_feeds_last_word_on_a_stop_that_went_to_another_facility_is_its_booking`.
