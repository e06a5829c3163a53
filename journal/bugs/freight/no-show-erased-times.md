# A stray no-show erased a visit's times

**How it showed.** At the gate, one tap on No-show took away a completed visit's `arrived_at` and `completed_at`. Marking it completed again gave only a new completion, so its dwell was gone from the report.

**Cause.** Readers derive both times by replaying the rulings, and a no-show reset both.

**Options.** Refusing a no-show over an arrival needs no rule of the log, but 0.2.0 documents that any mark may follow another, and a gate's token could then not undo a wrong arrival.
Keeping the times through every mark would be wrong where a mark was the mistake: a truck that was scanned at 07:00 in error, and came at 09:00, would be billed two hours of detention.

**Fix.** A no-show hides the times, and the next `arrived` or `completed` brings them back. `booked`, which takes a mark back, still erases both, and `arrived` still takes back a completion. The console asks before either.
The rule goes by the protocol version of the no-show's row, so histories of version 3 read as they did, and gateways of 0.2.0 agree with new ones until the switch.

**Test.** `a_stray_no_show_erases_no_time_of_a_visit`.
