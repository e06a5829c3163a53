# A laptop that ran through a closing called the log live

**How it showed.** A laptop or a kiosk said "Live", and its health was 200, until it was restarted. Its writes were denied.

**Cause.** A peer outside the pool holds only its own rows of the registry. It asks for them again when the seat that feeds it says that they have changed, and a closing did not count as a change.

**Fix.** It counts. Each such peer asks once more, in the block after the closing. The number that a feed carries is not in the log, so this needs no new protocol version, and a laptop of release 0.2.0 gains from it too. The seat that feeds the laptop must run the fix.

**Test.** `a_laptop_and_a_kiosk_that_run_through_the_closing_say_that_the_log_is_closed`. It first lets the newcomers fill their shards, since that changes their rows and would hide the bug.
