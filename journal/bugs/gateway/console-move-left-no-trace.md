# An owner's move left no trace in its holder's console

**Found** by a separate test of release 0.3.0's console, in Chromium on real peers.

**How it showed.** With the holder's page closed, an owner moved a truck to another day. The old day then had one row fewer, the new day had an ordinary row, and there was no notice. The truck went at the old time. A lapsed hold vanished in the same way, and a no-show's notice did not outlast a reload. A page that was open kept one notice for each move, each with another door.

**Cause.** An eviction's notice came from a list that the gateway reads from the log. The other notices came only from the live feed.

**Fix.** One function, `upset` in `states.js`, says what has befallen an appointment unasked, and `stranded.js` keeps one notice for each such appointment. `GET /v1/stranded-appointments?unasked=true` lists them, so a browser that was never open shows them too. A row of a list is tagged "Moved by the facility".
The gateway lists a move until every time that the appointment has had since its holder's last move is over. Going by the new time alone would hide a move from Friday to Monday by Tuesday.

**A fault of the first fix.** A hidden notice was named by its start, length and door, so that an edit would not bring it back. A separate test of the fix hid a notice, moved the truck back, and had the owner move it to the same time again: no notice came. A notice is now named by its revision, and stays hidden only through an edit, a confirmation or an approval that is the very next revision. So two edits while no page is open bring a hidden notice back.

**Rejected.** Resuming the feed from a height that the browser remembers helps no new browser, and old blocks are slow to read. Searching all days to come from the page would open every load, every five minutes.

**Cost.** The console's list, which it reads every five minutes, now also covers the past seven days and cancelled claims. That was not timed. A visit that is moved to over a week earlier loses its notice a week after its new time. No booking's path changes.

**Tests.** The first three in `tests/test_console_unasked.py`, and `test_a_holder_is_told_of_a_no_show_until_the_gate_corrects_it`. No test has a visit whose new time is already over.
