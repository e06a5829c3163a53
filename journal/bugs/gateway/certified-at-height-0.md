# A repeat was "certified at height 0"

**Found by** a separate test of plain keys, after a restore.

**Cause.** An imported marker has the height 0, and the message gave any height as that of a certificate.

**Fix.** Freight's message says "before this log began", and so does that for plain keys. It costs nothing.

**Test.** `an_appointment_from_before_a_restore_is_not_said_to_be_certified_at_height_0`.
