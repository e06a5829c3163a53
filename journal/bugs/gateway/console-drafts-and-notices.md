# The console joined two loads, and kept quiet about strandings

**How it showed.** N, `OLD-1`, Esc, N, `X-2`, Enter saved `X-2OLD-1` with the first load's notes. A holder learned of a stranding only by opening that day.

**The causes.** One draft was shared by all booking forms, so that the loser of a race need not type again, and it was cleared only after a save. And everything that the page
said belonged to one view or one panel, and went with it.

| option for the draft | verdict |
| --- | --- |
| Clear it on Esc and on sending | Leaves every other way of closing a form |
| Select the old text | Mends the number, and still saves the old notes |
| No draft. A click on a free slot copies the text of a form that is open and unsent | Chosen. Typing over the copied load drops the copied notes |

A form that is sent gives up the keyboard, or the next `N` would be typed into its load. A second booking used to be ignored while the first was being saved. Bookings now go
in turn, and since the next form clears the last result, a refusal whose form has gone becomes a notice above every view.

**Strandings** use the same notices. The feed alone would miss any that came while the console was closed, and a list of one day misses the other days. So the gateway lists
all that cannot be kept, from one range of the broker's copies. That reads every page with an appointment to come, so the page asks only at its start, after a gap in the feed and every five minutes.

**One load twice.** The check is the console's, since a program may mean to split a load between two doors. It stops a booking only at the same facility, and otherwise adds a warning,
since two sites may use one number. Two dispatchers who book one load within the same second are not warned.
