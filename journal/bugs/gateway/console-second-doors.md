# The console gave a load a second door, and a rival the firm's rates

**How it showed.** In release 0.2.0:

- A request for 09:00 was declined, and the load was booked for 14:00. A colleague was still told "Book it again", and did, with no question.
- A spreadsheet whose row had been corrected from 08:00 to 10:00 called the row "Free".
- Move put a load beside its own other door.
- An import sealed every unknown column to the facility's owner, `Customer Rate` included.

**The cause.** The page had its own test for a load's other door, beside the gateway's. Both looked only at overlapping times, and Move used neither. The advice was made from the lost appointment alone.

**The fix.** The page's test is deleted. Every form sends a `harborline-first:` key, Move included, and turns the gateway's refusal into a [question](console-slow-double-tap.md).
A sheet's row that is refused so leads to the other appointment. Second doors can be allowed for one dry run and its booking, which sends just what was tried. The columns that the gateway leaves out are unticked boxes.

The notice of a lost door stays, and names the door that the load has now in place of "Book it again". Hiding it was the first idea. But a load may have two stops at one facility, and the eviction of one would then go untold.

A trip's refusal names only the first stop that has a door. So its question says that yes books all of the trip.

A refusal that the gateway gives again under a request key, after a lost answer, is called old.

**Tests.** `tests/test_console_second_door.py`.
