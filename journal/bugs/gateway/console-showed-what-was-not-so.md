# The console showed what was not so

| how it showed | the cause | the fix |
| --- | --- | --- |
| A board stayed frozen under "Live", and a write hung | Only the status had a time limit, and a connection can go silent | A read is doubted after 10 s, and made again with twice the time, so that a slow one still ends. A write is sent again after 70 s, and a stream after 40 s of silence |
| "Booked" stayed after a colleague had cancelled | It went only on news or through an open panel, and both can be missed | The result itself follows what it speaks of. A repeat that is out of date says so |
| One day's doors stood under another's date | The view was emptied only once the status had answered | It is emptied as the address changes |
| A window changed facility, and booked there | It read the facility that any window had last shown | That goes into its address once |
| A long stall was blamed on the peer | Waiting reads and streams took all six of the browser's connections | They rest while the status says that the log is stuck |
| A result was wiped before it was seen | Every change of address cleared it | Only one that leaves it in sight does |
| A free time in another zone was called taken | Times were matched with their offsets | After a change of facility they are matched by the clock |
| A panel kept one refusal for good | The next read looked unchanged | It is drawn again after a refusal |
| Two hours read alike | Only the board told them apart | A time shows its offset if it comes twice in any zone that has that offset, since an answer names no zone |

**Tests.** `tests/test_console_outages.py` and `tests/test_console_colleagues.py`, in Chromium. `test_a_stream_that_goes_silent_is_opened_again` silences a stream before and after its head, and moves the page's clock on. Both fail if the silence ends nothing.

**The cost.** One more read every 2 s while "Booked" is on screen. A read that takes over 10 s shows "Not live", and is made twice or more. On the night that a neighbouring zone puts its clocks back, a time may show an offset that it does not need.

**What was tried against it.** By reading: a stall that begins or ends during a read, a hidden tab, a repeat that is out of date, and a result that two tabs learn. None showed what is not so.
A long number in a load's details did, as [freight-at-its-edges.md](../freight/freight-at-its-edges.md) tells.
