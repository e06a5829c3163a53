# An addition took "-5" for a counter

**Found by** a separate test of the core.

**How it showed.** Adding 10 to "-5" gave 5, where 409 is promised.

**Cause.** The value was parsed as any `i64`.

**Fix.** A sign is refused.

**Test.** `counters::a_number_with_a_sign_is_no_counter`.

**Cost.** None.
