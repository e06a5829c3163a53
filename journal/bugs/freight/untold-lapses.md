# A hold or a request lapsed, and no one was told

**Found by** a reading of the documents against the promises, and a separate check of clients' records.

**How it showed.** A request that no owner approved lost its door. The feed, the webhooks and the history ended at `booked`, and the calendar's title changed under the same `SEQUENCE`. `verify` had the same words for an unapproved request as for a firm booking, and a lapsed hold had no receipt.

**Cause.** Revisions and feeds came only from rows, and a lapse writes none.

**Fix.** A lapse is a step of the appointment's story, at the hold's time. Its height is that of the first certified block with that date or a later one, found by bisection of headers, so every gateway gives the same revision and `webhook-id`. A feed reads the holds that outlast its cursor's date when it starts, and its watch stops when one is due. Nothing is stored. A receipt ends at the lapse, and says when its claim was unconfirmed. Its format is unchanged.

A lapse is the last revision, so no earlier sequence moves. A note that landed after a lapse used to make a revision with the state `lapsed`. It now makes none, and the lapse has the first such note's sequence.

Having the holder write a note, as it does for strandings, was rejected: a kiosk or a barred broker cannot.

**Tests.** `untold::cursors` in the client's tests, whose last test is the property that a list and the feed from its height add up to the present list. `outside/freight/dock_check.py` works out each lapse from the blocks' dates, and requires it everywhere.

**Cost.** A lapsed appointment's history fetches about log2 of the blocks since its last change in headers. A facility's feed reads that facility's pages to come once, at its start. A quiet feed tells of a lapse up to 4 s late.

**Left.** Only the present generation's first date is known, so a lapse from before the last two recoveries gets a higher sequence at each further one. A lapsed hold still leaves the default list and the calendar, as a cancelled appointment does.
