# A stranding was posted again under a new webhook-id

**Found by** a separate test of the [fixes to feeds](../freight/what-feeds-left-out.md).

**How it showed.** After each restart, an unsaved stranding or its end was posted with another id. Also, a receiver that had been silent got its post 75 s after it was back, where the guide says a minute.

**Cause.** The id had the height that the feed had got to. The pause of 60 s began only after the 15 s of an attempt.

**Fix.** The id has the height since which every plan has said the same of the appointment. Attempts begin at most 60 s apart.

**Test.** `a_stranding_that_is_no_revision_keeps_its_webhook_id_…` and `attempts_at_a_silent_receiver_…`.

**Cost.** An unsaved change may wait 4 s for former plans. If those cannot be read, or over 256 agree, its id is of a later plan, so it may be repeated.

**A wrong guess.** The report spoke of pallets. Their ids have no height of a feed's, and evicted pallets were not posted again after a restart. After 70 s of 503s a post came 54 s late, and after a stall of 170 s at once.
