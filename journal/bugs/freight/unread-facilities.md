# A facility that could not be read emptied lists, and a watch did not name it

**Found by** a separate test of the [fixes to feeds](what-feeds-left-out.md).

**How it showed.** `appointment watch` printed nothing of a step's `unread`. A list failed whole, and did not say which facility was at fault.

**Cause.** The command ignored the field. A list read all facilities as one.

**Fix.** The watch prints each change of `unread`. A list that fails reads each facility by itself, at the same height. It then names those that fail, in its error or, with `partial`, in `unread` beside the rest.

**Test.** `a_watch_names_what_cannot_be_read_…` and `a_list_names_a_facility_that_cannot_be_read_…`.

**Cost.** Such a list takes the client's patience, and then 5 to 15 s.

**Rejected.** Answering 200 by default. Programs were promised a complete list, so one that finds no appointment for a load would book it twice. A calendar still fails, since its subscriber would delete the missing events.
