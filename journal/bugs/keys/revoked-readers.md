# A revoked key went on reading for an epoch

**How it showed.** With epochs of 1,000 blocks, a kiosk still gave rows to a key that had been revoked 136 blocks before.

**The cause.** A peer outside the pool relied on one proof of a reader's enrolment for an epoch. Leases had been [lengthened](../../measurements/large-pools.md) to spare the pool.

**The fix.** A lease lasts 96 blocks whatever the epoch, and is renewed from its 64th. The other 32 allow for a keeper that lags.

**The test.** `a_revoked_key_stops_reading_outside_the_pool_within_128_blocks_however_long_an_epoch_is`.

**The cost.** With the default epoch, eight times the look-ups, and a reader that pauses for 96 blocks waits for one. The earlier arithmetic gave 5,000 a second for 88 clients that each read from 900 keepers.
This was not measured. A proof of a header that the keeper already has needs no pairing.

**Also considered.** The height of the last revocation in each header would allow long leases. But any broker could then end them all in every block, by revoking its own keys.

**What was tried against it,** by reading. A lease counts from the height of its proof, and not from when that came. So a member that shows an old registry cannot lengthen it, nor can a renewal that no one answers.
A keeper that is cut off keeps its leases, and gets no new rows either.
